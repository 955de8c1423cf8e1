#!/usr/bin/env bash
# Bug: One of three real machines gets Ctrl-Z. The team goes on without it and finishes, but the two other launchers never exit while it stays suspended,
#   and say nothing. If the same machine is paused whole instead, they exit with 0 after 15 s.
# Found by: the independent test of the launcher, by a model.
# Kind: hang
# Takes: one ordinary fault
# Promise: docs/running.md, of Ctrl-Z: "On a real machine it is a pause of that machine." docs/recovery.md: "The job exits with 0 if the team has finished
#   ... Ranks that haven't heard 5 s later are ended." (T6, T31)
# Cause: src/launch/machine.cpp: `suspend` stops the ranks, the agent and the job's clock, but the uplink goes on pulsing. So the hub takes the machine
#   neither for gone nor for finished, and gives no verdict. The timer that would end its stragglers is on the clock that stands still.
# Fix: Let a suspended real machine's link fall silent, or have it tell the hub, which then counts it as gone after 15 s.
# Seen: 5 of 5 runs, and the control in 0 of 5.
#   With CONTROL=1 every process of that machine gets SIGSTOP.
. "$(dirname "$0")/../../lib.sh"
native ../../common/shrinking-team/ranks.cpp
hosts 3
for m in 0 1 2; do
  nsenter --net="/run/netns/$net-$m" "$orrery" run --on-failure recover --machines 3 --machine-index $m --meet "$(address 0):7000" -- \
    "$work/ranks" > "$work/log-$m" 2>&1 &
  launcher[m]=$!
done
await() {
  for _ in {1..1000}; do grep -qs "$1" "$work/log-0" && return; sleep 0.02; done
  cannot "the job never said '$1'"
}
await '^saved step 10$'
if [ -n "${CONTROL:-}" ]; then processes_on 2 | xargs kill -STOP; else kill -TSTP "${launcher[2]}"; fi
await 'lost rank 2'
await '^the team has finished'
since=$SECONDS
while kill -0 "${launcher[0]}" || kill -0 "${launcher[1]}"; do
  ((SECONDS - since < 25)) || broken "the sound machines' launchers still run 25 s after their team has finished"
  sleep 0.1
done 2> /dev/null
wait "${launcher[0]}" && wait "${launcher[1]}" || broken "a sound machine's launcher exited with $?"
held "both sound machines' launchers exited with 0, after $((SECONDS - since)) s"
