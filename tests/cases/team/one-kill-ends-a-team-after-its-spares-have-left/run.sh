#!/usr/bin/env bash
# Bug: Three machines work, and the only spare destroys its Team. Over a second later, but before the next checkpoint, rank 0 is killed and restarted. The
#   team finds "no quorum of the team's 4 members" and loses its checkpoint. So it goes for rank 2 if two spares of five members leave, or three of seven.
#   If four of seven leave, the team outlives the kill.
# Found by: the independent test of the last fixes to teams and to matching without memory, by a model.
# Kind: lost data
# Takes: one ordinary fault, between the leave of a spare and the next checkpoint
# Promise: include/orrery/team.hpp, ~Team: "If the team is still running, the others go on without this process." docs/recovery.md: "Outliving any one
#   machine takes three machines and two copies."
# Cause: Member::release_leavers in src/team/protocol/member.cpp releases a spare if a bare quorum remains. The spare stays a voter of the view until the
#   repair after the next checkpoint.
# Fix: Release a spare only if the rest would be a quorum without any one of their machines, and otherwise revoke. Not tried.
# Seen: 2 of 2 runs, on 1eade504 in 1 of 1, and the control in 0 of 1.
#   With CONTROL=1 the spare stays.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
timeout 60 "$orrery" run --on-failure recover --machines 4 --spare-machines 1 -- "$work/ranks" > "$work/job" 2>&1 < /dev/null
status=$?
tail "$work/job"
((status == 0)) || broken "the job ended with $status after one kill, though three machines were at work"
held "the team finished"
