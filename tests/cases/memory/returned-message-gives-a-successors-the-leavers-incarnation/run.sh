#!/bin/bash
# Bug: A leaver's message and one of its successor wait at rank 0. The receive for the first fails with `bad_buffer`, as its buffer goes bad while the copy waits behind a slow page, and the message goes back. The successor's message is then received with the leaver's incarnation in its completion.
# Found by: the independent test of the core, by a model.
# Promise: docs/contract.md 1: "A completion names its source's incarnation". docs/api.md, Errors: after `bad_buffer`, "nothing else is harmed". (C1, A13, A8)
# Cause: Arrivals::end_loan puts the message back through KeptMessages::keep, as a fresh arrival. It is no orphan any more, and `keep` overwrites Peer::incarnation, which names the sender of all kept messages of that rank.
# Control: CONTROL=1 leaves the buffer alone, with the same slow page.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
spoil=1
[ -z "${CONTROL:-}" ] || spoil=0
timeout 40 "$orrery" run --pmix off --machines 2 --on-failure restart -- "$work/case" "$work" $spoil > "$work/log" 2>&1 < /dev/null
cat "$work/log"
! grep -q 'no userfaultfd' "$work/log" || lacks userfaultfd
! wrong=$(grep -m1 '^wrong: ' "$work/log") || broken "a message was ${wrong#*: }"
grep -q '^done' "$work/log" || cannot "rank 0 gave no verdict"
held "each completion named its message's sender"
