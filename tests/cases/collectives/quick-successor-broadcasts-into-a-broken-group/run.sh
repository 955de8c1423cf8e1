#!/usr/bin/env bash
# Bug: Under `restart`, the root of a group that has had collectives is killed. In about one job of ten its successor's broadcasts in that group succeed,
#   dozens in a row, though the group is broken at the survivor, which never gets those values.
# Promise: docs/api.md: "A group that has had a collective breaks at a loss even if it is idle", and "A member that comes to the context later fails too".
#   docs/contract.md 4: "never reports success unless it really succeeded". (A23, B12)
# Cause: Only the keeper tells the agent of broken groups (Keeper::watch, src/rank/session/watchdog.cpp:61), every 125 ms, and a successor starts after 100 ms.
#   Until then the survivor's agent accepts the parts. With CONTROL=1 the successor waits for 300 ms first.
. "$(dirname "$0")/../../lib.sh"
native root.cpp
for _ in {1..100}; do
  timeout 20 "$orrery" run --pmix off --machines 2 --ranks-per-machine 1 --on-failure restart -- "$work/root" >> "$work/log" 2>&1 < /dev/null &
  sleep 0.1
done
wait
grep '^s' "$work/log" | sort | uniq -c
[ "$(grep -c ^successor "$work/log")" = 100 ] || cannot "the jobs did not finish"
wrong=$(grep -c '^successor: [1-9]' "$work/log")
((wrong == 0)) || broken "in $wrong of 100 jobs, broadcasts succeeded in a group that the loss had broken"
held "every successor's first broadcast failed"
