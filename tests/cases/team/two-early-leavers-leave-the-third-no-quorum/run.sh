#!/bin/bash
# Bug: No fault. Of three processes, ranks 0 and 1 destroy their Team 0.3 s after joining, before the first
#   generation, and rank 2 joins at 2.5 s. One slot is enough, and both leavers are still there to vote. In a tenth to a third of the runs the team ends with "no quorum
#   of the team's 2 members".
# Found by: the independent test of a fix, by a model.
# Promise: team.hpp, ~Team: "the others go on without this process". recovery.md: "Before the first generation, any process waits as long to vote for that."
# Cause: Proposer keeps a promise from before its giver began to leave, with is_leaving unset. waiting_voter hands over to such a leaver, and
#   propose plans one into the view, which then has two members, of which the leaver has the lower rank. Neither consults leavers_.
#   With CONTROL=1 rank 0 is the one that stays.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
stayer=2
[ -z "${CONTROL:-}" ] || stayer=0
for run in {1..32}; do
  { timeout 40 "$orrery" run --pmix off --on-failure recover --machines 3 -- "$work/ranks" $stayer; echo "status $?"; } > "$work/log-$run" 2>&1 < /dev/null &
  sleep 0.1
done
wait
failed=$(cat "$work"/log-* | grep -c 'no quorum')
((failed == 0)) || broken "$failed of 32 teams ended: $(cat "$work"/log-* | grep -m 1 'no quorum')"
(($(cat "$work"/log-* | grep -c '^status 0') == 32)) || cannot "a job failed for another reason"
held "32 teams finished"
