#!/usr/bin/env bash
# Bug: In a job on one host under `restart`, one machine is paused for 17 s, and then works on. Later its rank uses up its restarts. The launcher says
#   "stopping the job", but only that machine stops. The other ranks are never told, and the job runs on for as long as they do.
# Found by: the independent test of the launcher, by a model.
# Kind: hang
# Takes: several faults
# Promise: docs/running.md: "A rank or agent that needs more than `--restarts-per-minute` (20) stops the job ... The agents carry that order too". (R8, R26)
# Cause: src/launch/link.cpp: 15 s of silence end a local machine's link to the hub for good. src/launch/machine_stop.cpp: `coordinator_sees_whole_job`
#   stays true, so `gives_orders_through_agent` is false. The coordinator doesn't act on that machine's exit either.
# Fix: Keep a local link for as long as its process lives. Or give the order through the agent once the hub is gone.
# Seen: 10 of 10 runs, and the control in 0 of 10.
#   With CONTROL=1 the pause lasts 6 s.
. "$(dirname "$0")/../../lib.sh"
"$orrery" run -v --on-failure restart --restarts-per-minute 2 --machines 3 -- sh -c \
  'echo ready; until [ "$ORRERY_RANK" = 1 ] && [ -e "$0" ]; do sleep 0.1; done; exit 7' "$work/fail" > "$work/log" 2>&1 &
job=$!
for _ in {1..1000}; do [ "$(grep -cs '^ready' "$work/log")" = 3 ] && break; sleep 0.02; done
machine=$(ps -o ppid= -p "$(sed -n 's/^orrery: rank 1 is process //p' "$work/log")") || cannot "the job did not start"
read -rd '' -a processes <<< "$machine $(ps -o pid= --ppid $((machine)))"
kill -STOP "${processes[@]}"
if [ -n "${CONTROL:-}" ]; then sleep 6; else sleep 17; fi
kill -CONT "${processes[@]}"
sleep 2
touch "$work/fail"
since=$SECONDS
while kill -0 $job 2> /dev/null && ((SECONDS - since < 30)); do sleep 0.1; done
grep -v 'is process\|^ready' "$work/log"
! kill -0 $job 2> /dev/null || broken "the job still runs 30 s after a rank has used up its restarts"
wait $job
status=$?
((status == 7)) || broken "the job ended with $status, and not 7"
held "the job ended with 7, after $((SECONDS - since)) s"
