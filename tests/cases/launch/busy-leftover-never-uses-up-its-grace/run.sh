#!/usr/bin/env bash
# Bug: A rank ends well, and leaves processes that print without pause to both of its streams. The launcher writes to /dev/null, so no reader holds it up.
#   With a grace of 1 s it has not ended after 20 s.
# Promise: docs/running.md: such a process "gets `--grace` seconds after the machine's last rank to finish printing". (R22)
# Cause: Machine::await_last_output (74ecb2b) adds up the two streams' time held up, though it overlaps, and that time includes the hand-over to the printer's
#   own thread. The sum fills every period. With CONTROL=1 only one stream is busy, and the grace lasts two to three times as long as it should.
. "$(dirname "$0")/../../lib.sh"
second='yes >&2 &'; [ -z "${CONTROL:-}" ] || second=
timeout 20 "$orrery" run --pmix off --grace 1 -- sh -c "yes & $second exit 0" > /dev/null 2>&1 < /dev/null
status=$?
((status == 0)) || broken "the launcher gave $status after $SECONDS s"
held "the launcher ended after $SECONDS s"
