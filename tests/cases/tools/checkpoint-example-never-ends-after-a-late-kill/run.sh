#!/bin/bash
# Bug: A rank of examples/checkpoint.cpp is killed in the last allreduce, after its part has gone out. The others get the answer and leave.
#   Its successor waits a minute in the roll call, fails, and is started again, for ever: one restart a minute never uses up the budget.
# Promise: examples/checkpoint.cpp: "Kill any ranks, or a whole machine, and the answer stays the same". README.md, and D4.
# Cause: roll_call takes `peer_left` for a loss, and waits for an event that can't come. Nothing records that the job has its answer.
#   Short stops only hold the moment open here. With CONTROL=1 nobody is killed. WAIT=200 shows the loop.
. "$(dirname "$0")/../../lib.sh"
mkdir "$work/folder"
mkfifo "$work/folder/rank-2-step-1000.partial"
"$orrery" run -v --machines 2 --ranks-per-machine 2 --on-failure restart -- "$build/examples/checkpoint" "$work/folder" > "$work/log" 2>&1 &
job=$!
for _ in {1..600}; do [ -e "$work/folder/rank-3-step-1000" ] && break; sleep 0.05; done
victim=$(sed -n 's/.*rank 3 is process //p' "$work/log")
[ -e "$work/folder/rank-3-step-1000" ] || cannot "the job did not reach its last step"
# Rank 2's last checkpoint is slow, so the others wait in the allreduce.
sleep 0.3; kill -STOP "$victim"
cat "$work/folder/rank-2-step-1000.partial" > "$work/cells"
# On a slow host the kill comes so early that all roll back, and that must not read the pipe.
for _ in {1..600}; do [ -e "$work/folder/rank-2-step-1000" ] && break; sleep 0.05; done
mv "$work/cells" "$work/folder/rank-2-step-1000"
sleep 0.5; kill -$([ "${CONTROL:-}" ] && echo CONT || echo KILL) "$victim"
for ((waited = 0; waited < ${WAIT:-50}; ++waited)); do kill -0 $job 2> /dev/null || break; sleep 1; done
grep -v 'is process' "$work/log"
kill $job 2> /dev/null && { wait $job; broken "the job still ran $waited s after the kill"; }
wait $job || broken "the job failed"
[ "$(grep -c '^the answer is' "$work/log")" = 1 ] || broken "the job did not print one answer"
held "the job ended with 0"
