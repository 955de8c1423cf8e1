#!/usr/bin/env bash
# Bug: Machine 2 hears nobody any more, but can still send. 2.3 s later machine 1 is paused for 2.3 s, for which no sound machine loses it. Rank 1's barrier
#   then fails with `group_broken` that names rank 1, while its only event names rank 2. 23d9d9c has mended this only for a cut in both directions.
# Promise: docs/api.md: `group_broken` names the member that was lost. (A23, A38)
# Cause: Machine 2's beats have a later epoch, so Detector::hear gives it up before its lease's time to answer has ended. That doesn't set `expired_at`, so
#   comes_of_own_absence blames the pause. With CONTROL=1 there is no pause, and with BOTH=1 the cut is in both directions.
. "$(dirname "$0")/../../lib.sh"
native members.cpp
hosts 3
export STAGE=$work
: > "$work/log"
for m in 0 1 2; do
  nsenter --net="/run/netns/$net-$m" "$orrery" run --pmix off --on-failure continue --machines 3 --ranks-per-machine 1 --machine-index $m \
    --meet "$(address 0):7000" -- "$work/members" < /dev/null >> "$work/log" 2>&1 &
done
await() { for _ in {1..300}; do [ "$(grep -c "^$1" "$work/log")" = "$2" ] && return; sleep 0.05; done; cannot "not all ranks said '$1'"; }
await ready 3
read -r _ _ rank agent < <(grep '^ready 1' "$work/log")
sleep 1
drop 0 2; drop 1 2
[ -z "${BOTH:-}" ] || { drop 2 0; drop 2 1; }
touch "$work/cut"
sleep 2.3
[ -n "${CONTROL:-}" ] || { kill -STOP $rank $agent; sleep 2.3; kill -CONT $agent $rank; }
await done 2
grep '^rank' "$work/log"
grep -q 'event about rank [01]' "$work/log" && cannot "the pause was long enough for a loss"
wrong=$(grep -c WRONG "$work/log")
((wrong == 0)) || broken "$wrong of 2 survivors were given a member that nobody had lost"
held "both survivors were given the member that was lost"
