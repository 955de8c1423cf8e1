#!/usr/bin/env bash
# Bug: Three ranks work, and four spares destroy their Teams at about the same time, as when a job gives back spares that it hasn't needed. Nothing has
#   failed, but the three revoke their sound generation, find no quorum of seven, and lose all their work. On 1eade504 they finish.
# Found by: the independent test of the fixes to teams, by a model.
# Kind: lost data
# Takes: plain use, if more than half of the members are spares that leave between two checkpoints
# Promise: include/orrery/team.hpp, ~Team: "If the team is still running, the others go on without this process."
# Cause: src/team/protocol/member.cpp: `ask_for_repairs` asks for an urgent repair for each leaver, though the ballot needs a majority of the old members,
#   and a leaver answers no more. If a leaver holds copies, as with two working machines and three spares, 1eade504 ends in the same way.
# Fix: Have a leaver vote until a view without it is decided, for a bounded time. At least ask for no repair if the members that remain are no quorum.
# Seen: 7 of 7 runs, on 1eade504 in 0 of 6, and the control in 0 of 1.
#   With CONTROL=1 the spares stay.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
timeout 40 "$orrery" run --on-failure recover --machines 7 --spare-machines 4 -- "$work/ranks" 3 > "$work/job" 2>&1
status=$?
tail "$work/job"
((status == 0)) || broken "the job ended with $status, with no fault, after its spares had left"
held "the team finished"
