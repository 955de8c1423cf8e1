#!/usr/bin/env bash
# Bug: Ranks are saving their state, after a signal or another rank's failure, when the job is suspended. They are killed while they stand still.
# Promise: docs/running.md: ranks get `--grace` seconds, and "Ctrl-Z suspends ranks and agents together, and a job on one host survives that for any time". (R3)
# Cause: The timers of src/launch/machine_stop.cpp and coordinator.cpp ran on. The suspension outlasts both. With CONTROL=1 there is no Ctrl-Z.
. "$(dirname "$0")/../../lib.sh"
declare -A launcher
for cause in signal failure; do
  : > "$work/$cause"
  "$orrery" run --pmix off --grace 5 --machines 3 -- sh -c "
    trap 'echo saving; until [ -e $work/go ]; do sleep 0.05; done; echo saved; exit' TERM
    echo ready
    until [ \$ORRERY_RANK = 2 -a -e $work/fail-$cause ]; do sleep 0.05; done; exit 7" < /dev/null >> "$work/$cause" 2>&1 &
  launcher[$cause]=$!
done
await() { for _ in {1..400}; do (($(grep -c "^$2" "$work/$1") >= $3)) && return; sleep 0.05; done; cannot "no '$2' in the job for the $1"; }
await signal ready 3
await failure ready 3
kill -TERM "${launcher[signal]}"
touch "$work/fail-failure"
await signal saving 3
await failure saving 2
[ -n "${CONTROL:-}" ] || { kill -TSTP "${launcher[@]}"; sleep 11; kill -CONT "${launcher[@]}"; }
touch "$work/go"
wait "${launcher[signal]}"; statuses=$?
wait "${launcher[failure]}"; statuses+=" $?"
saved=$(cat "$work/signal" "$work/failure" | grep -c ^saved)
[ "$saved $statuses" = "5 143 7" ] || broken "$saved of 5 ranks saved, and the jobs ended with $statuses"
held "all 5 ranks saved"
