#!/usr/bin/env bash
# Bug: Of three working ranks, one is killed, and takes 9 s to start again. All four spares destroy their Teams meanwhile, the one that was given its slot
#   included. The restart comes well within the patience, but the team ends with "too few processes can reach each other", though the three do.
# Found by: the independent test of the last fixes to teams and to matching without memory, by a model.
# Kind: lost data
# Takes: one ordinary fault, a program that is slow to start, and a majority of spares that leave meanwhile
# Promise: include/orrery/team.hpp, ~Team: "If the team is still running, the others go on without this process." docs/recovery.md: if spares run out, the
#   team shrinks "and otherwise waits".
# Cause: Proposer::propose in src/team/protocol/proposer.cpp can plan no view without the leavers, as that would have fewer than `fewest_slots`. They go
#   after `phase_limit`, and take the quorum with them.
# Fix: Have a leaver vote for as long as the team waits for a view, up to its patience. Not tried.
# Seen: 2 of 2 runs, on 1eade504 in 1 of 1, and the control in 0 of 1.
#   With CONTROL=1 the restart takes 3 s.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
timeout 60 "$orrery" run --on-failure recover --machines 7 --spare-machines 4 -- "$work/ranks" > "$work/job" 2>&1 < /dev/null
status=$?
tail "$work/job"
((status == 0)) || broken "the job ended with $status though the restart came well within its patience"
held "the team finished"
