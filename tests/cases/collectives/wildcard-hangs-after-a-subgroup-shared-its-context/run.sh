#!/bin/bash
# Bug: A rank makes a subgroup in some context, and may drop it at once. From then on, a wildcard receive on the whole world in that
#   context does not fail when a rank outside that subgroup dies. It waits for ever. That holds for `world.with_context(c)` after
#   `world.subgroup(c, ...)`, and for `job.world()` itself after any smaller group in context 0.
# Promise: docs/contract.md 4, "A wildcard receive fails within 5 s of losing any member of its context, naming that member", and "It never
#   hangs". docs/api.md lets groups share a context: "A message belongs to a context and not to a group".
# Cause: A group of the whole world enrolls nobody (src/rank/collective/group_state.cpp:160), and counts on the agent taking a context without
#   members for the job's ranks (src/core/message/receiver.cpp:239-240). Any smaller group enrolls its members there for good, which ends that.
# Fix: Let a group of the world tell the agent that all ranks are members of its context, beside whoever is enrolled. Enrolling
#   them one by one was tried, and the case then passes. The control is the same program without the subgroup.
. "$(dirname "$0")/../../lib.sh"
native wildcard.cpp
job() { timeout 25 "$orrery" run --machines 3 --ranks-per-machine 1 --on-failure continue -- "$work/wildcard" "$1" 2>&1 | grep -v '^orrery:'; }
job control | tee "$work/out"
grep -q "outcome peer_died, peer 2" "$work/out" || cannot "the control's wildcard did not fail"
hung=0
for mode in reused world; do
  job $mode | tee "$work/out"
  grep -q "outcome timed_out" "$work/out" && hung=$((hung + 1)) && continue
  grep -q "outcome peer_died, peer 2" "$work/out" || cannot "an unexpected outcome"
done
[ $hung = 0 ] || broken "$hung of 2 wildcard receives were still waiting 7.7 s after a member had died"
held "both wildcard receives failed and named the dead rank"
