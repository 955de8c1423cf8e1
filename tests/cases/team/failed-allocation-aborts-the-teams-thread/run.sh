#!/usr/bin/env bash
# Bug: An allocation that failed on the team's thread aborted the process, wherever in the protocol it was.
# Found by: the author of a related fix, a model.
# Promise: docs/limits.md, An empty heap. docs/contract.md, Teams: no generation starts before a confirmed step.
# Cause: That of empty-heap-aborts-the-teams-thread. Here the heap seems to have room until the very allocation that fails.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
timeout -k 2 100 "$orrery" run --pmix off --machines 3 --ranks-per-machine 2 -- "$work/ranks" 100 > "$work/log" 2>&1 < /dev/null
status=$?
tail "$work/log"
! grep -q '^wrong' "$work/log" || broken "$(grep -m 1 '^wrong' "$work/log")"
((status == 0)) || broken "the job ended with $status"
grep -q '^failures [1-9]' "$work/log" || cannot "no allocation failed"
held "the team finished, and every checkpoint was right"
