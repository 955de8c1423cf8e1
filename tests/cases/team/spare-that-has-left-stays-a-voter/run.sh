#!/usr/bin/env bash
# Bug: A spare destroys its running Team and exits. It stays a voter, however many checkpoints follow. Then one of the three working ranks is killed, and
#   the other two end with "no quorum of the team's 4 members". Had the spare died instead of leaving, the team would have recovered.
# Found by: the independent test of the fixes to teams, by a model.
# Kind: lost data
# Takes: one ordinary fault, after a spare has left
# Promise: include/orrery/team.hpp, ~Team: "If the team is still running, the others go on without this process." docs/recovery.md: a revocation after a
#   checkpoint "takes a dead spare off the list of voters", and three machines outlive any one. (T3, T26, T34)
# Cause: src/team/protocol/member.cpp: Member::leave tells the others only if the process is a participant. A clean leave gives no event, and no
#   participant sends to a spare that has stopped saying hello, so none ever suspects it.
# Fix: Have a spare that leaves tell some participants, which then treat it as lost and ask for a repair.
# Seen: 4 of 4 runs, and the control in 0 of 3.
#   With CONTROL=1 the spare calls _exit instead.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
timeout 40 "$orrery" run --on-failure recover --machines 4 --spare-machines 1 -- "$work/ranks" ${CONTROL:+abruptly} > "$work/job" 2>&1
status=$?
tail "$work/job"
grep -q 'rank 0 on machine 0 was killed' "$work/job" || cannot "the job did not get to the kill"
((status == 0)) || broken "the job ended with $status after one kill, long after its spare had left"
held "the team recovered and finished"
