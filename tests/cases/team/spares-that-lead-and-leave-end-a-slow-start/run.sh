#!/usr/bin/env bash
# Bug: Three ranks are to work. Two take 3 s to start, and the third 7 s. Four spares destroy their Teams right after the join. They go after 5 s, though two
#   working ranks have been waiting with them for 2 s, and the team never starts.
# Found by: the independent test of the operator's side, by a model.
# Kind: false error
# Takes: working ranks that start later than a majority of spares that leave, one of them by over 5 s
# Promise: include/orrery/team.hpp, ~Team: "If the team is still running, the others go on without this process." CHANGELOG.md: "A spare's `~Team` now waits
#   until the others can do without its vote, at most for the plan's `patience`". docs/recovery.md does name the 5 s.
# Cause: The fix in 79451d34 (Member::answer in src/team/protocol/member.cpp) prolongs a leaver's wait only for a leader that stays. Here a leaver stands
#   first, and the working ranks follow it instead of asking for votes themselves.
#   With CONTROL=1 ranks 0 and 1 start at once, as in spares-that-leave-before-a-slow-start-end-a-team.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
timeout -k 2 50 "$orrery" run --on-failure recover --machines 7 --spare-machines 4 -- "$work/ranks" > "$work/job" 2>&1 < /dev/null
status=$?
tail "$work/job"
((status == 0)) || broken "the job ended with $status though the last rank came well within the patience"
held "the team finished"
