#!/usr/bin/env bash
# Bug: Two ranks work, and three spares, of which one holds copies, destroy their Teams at about the same time. The two find no quorum of five.
# Found by: the independent test of the fixes to teams, by a model.
# Kind: lost data
# Takes: plain use, if more than half of the members are spares that leave between two checkpoints
# Promise: include/orrery/team.hpp, ~Team: "If the team is still running, the others go on without this process."
# Cause: src/team/protocol/member.cpp: a holder that left revoked the view, and took no part in choosing the next.
# Fix: Have it vote until a view without it is chosen.
# Seen: before that fix. With CONTROL=1 the spares stay.
. "$(dirname "$0")/../../lib.sh"
native ../spares-that-leave-end-a-sound-team/ranks.cpp
timeout 40 "$orrery" run --on-failure recover --machines 5 --spare-machines 3 -- "$work/ranks" 2 > "$work/job" 2>&1
status=$?
tail "$work/job"
((status == 0)) || broken "the job ended with $status, with no fault, after its spares had left"
held "the team finished"
