#!/usr/bin/env bash
# Bug: In a job on one host under `recover`, one machine is paused for 17 s. It wakes and gets its slot back, and the team finishes. Its rank then crashes.
#   The launcher prints "rank 1 on machine 1 was killed by SIGABRT", and exits with 0.
# Found by: the independent test of the launcher, by a model.
# Kind: wrong answer
# Takes: several faults
# Promise: docs/recovery.md: "The job exits with 0 if the team has finished and no rank fails after hearing that." (T31, R5)
# Cause: src/launch/link.cpp: 15 s of silence end a local machine's link for good, so the hub never hears of the failure. src/launch/coordinator.cpp:
#   `status` takes every status over 128 for that of a machine whose own process was killed, and passes over it, though it is the rank's 134.
# Fix: Pass over a machine only if `ending.signal` is set.
# Seen: 5 of 5 runs, and the control in 0 of 5.
#   With CONTROL=1 the pause lasts 6 s.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
timeout 70 "$orrery" run -v --on-failure recover --machines 3 -- "$work/ranks" "$work/end" > "$work/log" 2>&1 &
job=$!
for _ in {1..1000}; do grep -qs '^saved step 3$' "$work/log" && break; sleep 0.02; done
machine=$(ps -o ppid= -p "$(sed -n 's/^orrery: rank 1 is process //p' "$work/log")") || cannot "the job did not start"
read -rd '' -a processes <<< "$machine $(ps -o pid= --ppid $((machine)))"
kill -STOP "${processes[@]}"
if [ -n "${CONTROL:-}" ]; then sleep 6; else sleep 17; fi
kill -CONT "${processes[@]}"
touch "$work/end"
wait $job
status=$?
grep -v 'is process\|^saved' "$work/log"
grep -q '^rank 1 has heard' "$work/log" || cannot "rank 1 never heard of the finish"
((status == 134)) || broken "rank 1 crashed after hearing of the finish, and the job exited with $status"
held "the job exited with 134"
