#!/usr/bin/env bash
# Bug: Three ranks are to work, and one takes 7 s to start. Four spares destroy their Teams right after the join. The team never starts, though the three
#   reach each other well within the patience.
# Found by: the independent test of the last fixes to leaving, by a model.
# Kind: false error
# Takes: a rank that starts over 5 s late, and a majority of spares that leave meanwhile
# Promise: include/orrery/team.hpp, ~Team: "If the team is still running, the others go on without this process." docs/recovery.md does name the 5 s.
# Cause: Member::answer in src/team/protocol/member.cpp prolongs a leaver's wait only for a leader with a slot, and nobody has one before the first view.
# Fix: Prolong it in view 0 for any leader that is not leaving. Not tried.
# Seen: 2 of 2 runs (one with a patience of 9 s), on 1eade504 in 1 of 1, and the control in 0 of 1.
#   With CONTROL=1 the spares stay.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
timeout 60 "$orrery" run --on-failure recover --machines 7 --spare-machines 4 -- "$work/ranks" > "$work/job" 2>&1 < /dev/null
status=$?
tail "$work/job"
((status == 0)) || broken "the job ended with $status though the last rank came well within the patience"
held "the team finished"
