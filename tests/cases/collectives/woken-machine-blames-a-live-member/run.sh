#!/bin/bash
# Bug: Rank 2's machine is paused for 4.5 s. On waking, the rank enters a barrier in a fresh context before it has looked at its events. That fails, as it must.
#   But ranks 0 and 1, which have lost nobody else, are told that a healthy one of them was lost. Who leaves that member out drops a live rank.
# Promise: docs/api.md: `group_broken` names the member that was lost, or at which a collective has failed. (A23, A38)
# Cause: A machine that was paused has lost every peer, and passes on one of those as the culprit. With CONTROL=1 it acknowledges its events first.
. "$(dirname "$0")/../../lib.sh"
native woken.cpp
timeout 25 "$orrery" run --machines 3 --ranks-per-machine 1 --on-failure continue -- "$work/woken" > "$work/log" 2>&1 < /dev/null
cat "$work/log"
[ "$(grep -c ^done "$work/log")" = 3 ] || cannot "the ranks did not finish"
wrong=$(grep -c WRONG "$work/log")
((wrong == 0)) || broken "$wrong healthy members were told that a healthy member was lost"
held "no error named a healthy member"
