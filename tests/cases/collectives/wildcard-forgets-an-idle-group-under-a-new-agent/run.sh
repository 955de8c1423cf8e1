#!/bin/bash
# Bug: An endpoint has two groups in one context. Its agent is replaced, and it acknowledges every event. From then on a wildcard that is
#   posted through one group does not fail when a member of the other dies, unless that other group has been used since. It waits for ever.
# Promise: docs/api.md: "A wildcard fails for the loss of any member of the groups that the endpoint has in its context". docs/contract.md 4.
# Cause: A group's members are enrolled with a new agent only at that group's next use (GroupState::keep_current, src/rank/collective/group_state.hpp).
#   With CONTROL=1 the agent is not killed.
. "$(dirname "$0")/../../lib.sh"
native idle.cpp
timeout 25 "$orrery" run --machines 3 --ranks-per-machine 1 --on-failure continue -- "$work/idle" > "$work/log" 2>&1 < /dev/null
cat "$work/log"
grep -q "event 0 about rank 2" "$work/log" || cannot "rank 2 was not lost"
grep -q "outcome timed_out" "$work/log" && broken "the wildcard still waited 7 s after a member of its context had died"
grep -q "outcome peer_died" "$work/log" || cannot "an unexpected outcome"
held "the wildcard failed with peer_died"
