#!/usr/bin/env bash
# Bug: One machine of four goes bad, so that its ranks die soon after they get work. A sound spare machine stands by. Each dead rank is restarted, and then
#   gets the next free slot ahead of the spares, as its rank is lower. After ten deaths the whole team ends with `no_progress`, and its confirmed
#   checkpoint is gone. The code before the limit of ten deaths finishes the job.
# Found by: the independent test of the fixes to teams, by a model.
# Kind: lost data
# Takes: one bad machine
# Promise: docs/contract.md, Teams: "A confirmed checkpoint is never lost while at most `copies - 1` machines ... fail between two confirmations and a
#   quorum remains". docs/recovery.md: a rank that fails too often "is otherwise done without". (T3, T7, T30)
# Cause: src/team/protocol/planner.cpp: `compare` counts deaths towards crash_limit wherever they happen, and `assign` fills gaps in the order of ranks.
#   So the limit is reached before --restarts-per-minute, which is 20, removes any rank, and before the sound spares have all been tried.
# Fix: Give slots last to ranks, and machines, that have died at work since the base. Stop only once no view can do without them.
# Seen: 6 of 6 runs, the control in 0 of 1, and the code before the limit in 0 of 3.
#   With CONTROL=1 each rank has only two restarts, so the spares get the slots before the tenth death.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
timeout 60 "$orrery" run --on-failure recover --machines 4 --spare-machines 1 --ranks-per-machine 3 ${CONTROL:+--restarts-per-minute 2} \
  -- "$work/ranks" "$work/mark" > "$work/job" 2>&1
status=$?
tail "$work/job"
[ -e "$work/mark" ] || cannot "no checkpoint was confirmed"
deaths=$(grep -c 'on machine 1 was killed' "$work/job")
((status == 0)) || broken "the job ended with $status after $deaths deaths, all on one machine, though it had a sound spare machine"
held "the team finished after $deaths deaths"
