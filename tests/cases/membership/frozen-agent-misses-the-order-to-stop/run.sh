#!/usr/bin/env bash
# Bug: Machine 1 has rejoined, and its rank is not attached: it has yet to join, or is no native program. Its agent is frozen. Then a crash loop on machine 0 stops the job.
#   Machine 0's launcher exits with 3, and machine 1 runs on for ever, with its agent still frozen.
# Promise: docs/running.md: a machine that has rejoined "does obey the others' order to stop", and a frozen agent is killed. (R26)
# Cause: Only attached ranks, and a launcher whose ranks have all ended or that has the order already, watch the agent. Without a link to the hub, nothing else
#   brings the order. With CONTROL=1 the agent is not frozen.
. "$(dirname "$0")/../../lib.sh"
hosts 2
start() {
  local m=$1 name=$2; shift 2
  on $m timeout 40 "$orrery" run -v --on-failure restart --restarts-per-minute 2 --pmix off --machine-index $m "$@" -- \
    sh -c "echo ready; [ $m = 0 ] || exec sleep 100; until [ -e $work/go ]; do sleep 0.05; done; exit 3" > "$work/$name" 2>&1 &
  launcher[m]=$!
}
await_ready() {
  for _ in {1..400}; do grep -qs "^ready" "$work/$1" && return; sleep 0.05; done
  cannot "$1 did not start"
}
for m in 0 1; do start $m first-$m --machines 2 --meet "$(address 0):7000"; done
for m in 0 1; do await_ready first-$m; done
{ kill -KILL $(processes_on 1); wait "${launcher[1]}"; } 2> /dev/null
start 1 second --rejoin "$(sed -n 's/.*agent of machine 0 is process .* at //p' "$work/first-0")"
await_ready second
sleep 1
[ -n "${CONTROL:-}" ] || kill -STOP "$(sed -n 's/.*agent of machine 1 is process \([0-9]*\).*/\1/p' "$work/second")"
touch "$work/go"
for m in 0 1; do wait "${launcher[m]}"; statuses+=($?); done
[ "${statuses[*]}" = "3 3" ] || broken "a rank kept failing with 3, and the launchers ended with ${statuses[*]}"
held "both launchers exited with 3"
