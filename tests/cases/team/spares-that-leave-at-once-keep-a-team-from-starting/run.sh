#!/usr/bin/env bash
# Bug: Three ranks are to work, and four spares destroy their Teams right after the join. The three find "no quorum of the team's 7 members", and never
#   start.
# Found by: the independent test of the last fixes to teams and to matching without memory, by a model.
# Kind: false error
# Takes: plain use, if more than half of the members are spares that leave before the first generation
# Promise: include/orrery/team.hpp, ~Team: "If the team is still running, the others go on without this process." docs/recovery.md: if "the others would be
#   no quorum", a spare that leaves "waits up to 5 s to vote".
# Cause: Member::announce_leave in src/team/protocol/member.cpp sets `has_left_` at once in view 0, though the first view needs a quorum of all ranks.
# Fix: Have a leaver vote for the first view too. Not tried.
# Seen: 2 of 2 runs, on 1eade504 in 1 of 1, and the control in 0 of 1.
#   With CONTROL=1 the spares leave after a second.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
timeout 60 "$orrery" run --on-failure recover --machines 7 --spare-machines 4 -- "$work/ranks" > "$work/job" 2>&1 < /dev/null
status=$?
tail "$work/job"
((status == 0)) || broken "the job ended with $status with no fault, as its spares had left at once"
held "the team finished"
