#!/usr/bin/env bash
# Bug: An endpoint that stays has a collective with new endpoints in every step. It remembers each of those lists of members, though they have left.
# Found by: the audit of the known limits, by a model.
# Kind: other
# Takes: plain use, for long
# Promise: README: "Memory is bounded". docs/memory.md admits this exception.
# Cause: GroupLog in src/rank/collective/group_log.cpp drops a list only when a member is lost.
# Seen: in every run. With CONTROL=1 they only exchange messages.
. "$(dirname "$0")/../../lib.sh"
native ../long-job-grows/ranks.cpp
kind=lists
[ -z "${CONTROL:-}" ] || kind=clients
read -r heap _ < <(timeout 150 "$orrery" run --machines 2 --ranks-per-machine 2 -- "$work/ranks" $kind 1200 2> "$work/errors" < /dev/null)
[ "${heap:-}" ] || cannot "the job did not finish: $(tail -n 1 "$work/errors")"
((heap < 200)) || broken "a rank's heap grew by $heap KB in 900 steps"
held "a rank's heap grew by $heap KB in 900 steps"
