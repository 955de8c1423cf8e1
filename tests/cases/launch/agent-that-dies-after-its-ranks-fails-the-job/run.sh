#!/usr/bin/env bash
# Bug: Under `continue`, machine 0 has been brought back with --rejoin. Machine 1's rank ends with 0, and its agent is then killed. It is not replaced.
#   Every rank's last run ends with 0, but machine 1's launcher exits with 1 at once, and the others with 0 or 1.
# Promise: docs/running.md: under `continue` and `restart` a dead agent "is replaced at the same address" (R7), "0: Every rank's last run ended with 0",
#   and "The launchers of real machines all give the whole job's status" (R5).
# Cause: src/launch/machine.cpp, on_agent_ending: no replacement in the state `lingering`, though without a hub the agent is the launcher's only source
#   of the verdict. With CONTROL=1 the agent is killed just before the rank ends.
. "$(dirname "$0")/../../lib.sh"
hosts 3
start() {
  local m=$1 name=$2; shift 2
  on $m timeout 28 "$orrery" run -v --on-failure continue --pmix off --machine-index $m "$@" -- \
    sh -c "echo ready; until [ -e $work/$name.go ]; do sleep 0.02; done" > "$work/$name" 2>&1 &
  launcher[m]=$!
}
await_ready() {
  for _ in {1..400}; do grep -qs '^ready' "$work/$1" && return; sleep 0.05; done
  cannot "$1 did not start"
}
for m in 0 1 2; do start $m first-$m --machines 3 --meet "$(address 0):7000"; done
for m in 0 1 2; do await_ready first-$m; done
{ kill -KILL $(processes_on 0); wait "${launcher[0]}"; } 2> /dev/null
start 0 second --rejoin "$(sed -n 's/.*agent of machine 1 is process .* at //p' "$work/first-1")"
await_ready second
agent=$(sed -n 's/.*agent of machine 1 is process \([0-9]*\) .*/\1/p' "$work/first-1")
[ -z "${CONTROL:-}" ] || kill -KILL "$agent"
sleep 1
touch "$work/first-1.go"
sleep 1
[ -n "${CONTROL:-}" ] || kill -KILL "$agent"
sleep 1
touch "$work"/{first-2,second}.go
for m in 0 1 2; do wait "${launcher[m]}"; statuses+=($?); done
grep -hv 'is process\|^ready' "$work"/first-[12] "$work/second"
[ "${statuses[*]}" = "0 0 0" ] || broken "every rank's last run ended with 0, and the launchers with ${statuses[*]}"
held "all 3 launchers exited with 0"
