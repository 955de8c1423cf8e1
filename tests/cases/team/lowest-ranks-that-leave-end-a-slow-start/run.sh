#!/usr/bin/env bash
# Bug: The three last of 40 ranks are to work. Two take 3 s to start, and the third 12 s. The others destroy their Teams right after the join, and the team never starts.
# Found by: the author of a related fix, a model.
# Promise: include/orrery/team.hpp, ~Team: "If the team is still running, the others go on without this process."
# Cause: That of spares-that-lead-and-leave-end-a-slow-start. Here the working ranks are last in the order of leaders, and are not among those whom a leaver tells.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
timeout -k 2 70 "$orrery" run --on-failure recover --machines 5 --ranks-per-machine 8 -- "$work/ranks" 40 > "$work/job" 2>&1 < /dev/null
status=$?
tail "$work/job"
((status == 0)) || broken "the job ended with $status though the last rank came well within the patience"
held "the team finished"
