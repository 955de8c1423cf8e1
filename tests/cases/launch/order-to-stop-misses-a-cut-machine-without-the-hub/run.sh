#!/usr/bin/env bash
# Bug: Under `restart`, machine 0 has died, and machine 2 is cut off for 8 s. Meanwhile a rank of machine 1 uses up its restarts, which stops the job.
#   Machine 2 never hears of it, and runs on alone after the cut has healed.
# Promise: docs/running.md: "The agents carry that order too, so it needs no machine 0." (R8)
# Cause: The agents passed the order on only until their neighbour was lost, after 3.5 s. With CONTROL=1 there is no cut.
. "$(dirname "$0")/../../lib.sh"
hosts 3
for m in 0 1 2; do
  on $m timeout 40 "$orrery" run --on-failure restart --restarts-per-minute 2 --pmix off --machines 3 --machine-index $m --meet "$(address 0):7000" -- \
    sh -c "echo ready; [ $m = 1 ] || exec sleep 60; until [ -e $work/go ]; do sleep 0.1; done; exit 3" > "$work/out-$m" 2>&1 &
  launcher[m]=$!
done
for _ in {1..200}; do [ "$(cat "$work"/out-* | grep -c '^ready')" = 3 ] && break; sleep 0.05; done
[ "$(cat "$work"/out-* | grep -c '^ready')" = 3 ] || cannot "the job did not start"
{ kill -KILL $(processes_on 0); wait "${launcher[0]}"; } 2> /dev/null
[ -n "${CONTROL:-}" ] || sever 1 2
sleep 1
touch "$work/go"
sleep 7
[ -n "${CONTROL:-}" ] || heal

for m in 1 2; do wait "${launcher[m]}"; statuses+=($?); done
[ "${statuses[*]}" = "3 3" ] || broken "a rank kept failing with 3, and the launchers ended with ${statuses[*]}"
held "both launchers exited with 3"
