#!/bin/bash
# Bug: Members make their group when they need it, always in one context, and drop it after the call. Rank 1 has yet to take step 2's
#   broadcast when its agent is replaced, or it is restarted. Both acknowledge the events. The next broadcasts succeed at both members, and
#   rank 1 gets the value of a later step.
# Promise: docs/api.md: two groups "with the same context and the same list of members ... are one group", "Once a member has been lost ...
#   the group's collectives fail for good", and "A member that comes to the context later fails too, however late it has returned or started".
# Cause: Only a live GroupState knew that its context had had collectives, and it counted losses from its own making.
# With CONTROL=1 nothing is killed.
. "$(dirname "$0")/../../lib.sh"
native steps.cpp
wrong=0
for fault in agent rank; do
  timeout 20 "$orrery" run --machines 2 --ranks-per-machine 1 --on-failure restart -- "$work/steps" $([ -n "${CONTROL:-}" ] && echo none || echo $fault) > "$work/log" 2>&1 < /dev/null
  cat "$work/log"
  grep -q "rank 0 step 4" "$work/log" || cannot "the job did not get to its last step"
  grep -q WRONG "$work/log" && wrong=$((wrong + 1))
done
((wrong == 0)) || broken "after $wrong of 2 kinds of fault, a broadcast succeeded with another step's value"
held "no broadcast succeeded with a wrong value"
