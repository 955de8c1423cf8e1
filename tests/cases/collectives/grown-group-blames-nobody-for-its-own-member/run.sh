#!/usr/bin/env bash
# Bug: Rank 0's group of addresses breaks for the death of rank 2, and rank 1 hears of that before it has added rank 2 to its own. Once it has, its
#   collectives still fail with `group_broken` and the peer `no_rank`, though the lost one is a member.
# Promise: docs/api.md: `group_broken` names the member that was lost, and `no_rank` is for a culprit that is no member. (A23)
# Cause: GroupState::break_for (src/rank/collective/group_state.cpp) looks for the culprit among the members once, and the answer stands for good. With CONTROL=1
#   the groups have all their members from the start.
. "$(dirname "$0")/../../lib.sh"
native grow.cpp
timeout -k 2 100 "$orrery" run --pmix off --on-failure continue --ranks-per-machine 3 -- "$work/grow" ${CONTROL:+control} < /dev/null > "$work/log" 2>&1
cat "$work/log"
(($(grep -cE '^(right|wrong): ' "$work/log") == 4)) || cannot "not all barriers ended"
wrong=$(grep -c '^wrong: ' "$work/log")
((wrong == 0)) || broken "$wrong of 4 barriers did not name the lost member"
held "all 4 barriers named the lost member"
