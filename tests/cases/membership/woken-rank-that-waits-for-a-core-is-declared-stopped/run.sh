#!/usr/bin/env bash
# Bug: A machine wakes as a whole from a long pause. A rank there waits for a core for some 200 ms, and is declared stopped.
# Found by: a run of mass-failure-starts-a-storm on a loaded host, traced by a model.
# Promise: docs/contract.md 4: "A rank that computes for minutes without a call is alive; a stopped one is not". This one is not stopped.
# Cause: After its own pause, an agent has only 0.5 s to report. So it gave a rank 0.3 s for a pulse, or less, and knew no other sign of its waking.
#   Here a real-time process holds the rank's core for 0.7 s. With CONTROL=1 there is none.
. "$(dirname "$0")/../../lib.sh"
read -r held_core free_core < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0))[:2])')
[ "$free_core" ] || lacks "two cores"
chrt --fifo 1 true || lacks "real-time priorities"
native ranks.cpp
taskset -pc "$free_core" $$ > /dev/null
: > "$work/job"
timeout -k 3 60 "$orrery" run --on-failure continue --ranks-per-machine 2 -- "$work/ranks" "$work/end" >> "$work/job" 2>&1 < /dev/null &
job=$!
for _ in {1..400}; do (($(grep -c ^ready "$work/job") == 2)) && break; sleep 0.05; done
{ read -r _ slow agent && read -r _ other _; } < <(grep ^ready "$work/job") || cannot "the job did not start"
taskset -apc "$held_core" "$slow" > /dev/null
kill -STOP "$agent" "$slow" "$other"
sleep 5
if [ -z "${CONTROL:-}" ]; then
  mkfifo "$work/holds"
  taskset -c "$held_core" chrt --fifo 1 bash -c \
    'end=$((${EPOCHREALTIME/./} + 700000)); echo; while ((${EPOCHREALTIME/./} < end)); do :; done' > "$work/holds" &
  read -r < "$work/holds"
fi
kill -CONT "$slow" "$other" "$agent"
sleep 2
touch "$work/end"
wait $job
status=$?
! grep 'had an event' "$work/job" || broken "a rank that had woken with its machine was given up"
((status == 0)) || cannot "the job ended with $status"
held "no rank was given up"
