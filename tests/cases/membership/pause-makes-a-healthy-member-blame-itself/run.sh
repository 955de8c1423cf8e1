#!/usr/bin/env bash
# Bug: Machine 2 is cut off for good. Meanwhile machine 1 is paused for 2.3 s, for which nobody loses it. Rank 1's barrier then fails with `group_broken`
#   that names rank 1, while its only event, and rank 0's error, name rank 2. Survivors that leave the named member out make different groups.
# Promise: docs/api.md: `group_broken` names the member that was lost. (A23, A38)
# Cause: comes_of_own_absence (src/core/membership/absence.hpp) takes any `peer_unreachable` within 1 s of a pause of over 2 s for the pause's doing,
#   though a lease lasts 3.5 s. With CONTROL=1 there is no pause.
. "$(dirname "$0")/../../lib.sh"
native members.cpp
hosts 3
: > "$work/log"
for m in 0 1 2; do
  nsenter --net="/run/netns/$net-$m" "$orrery" run --pmix off --on-failure continue --machines 3 --ranks-per-machine 1 --machine-index $m \
    --meet "$(address 0):7000" --listen "$(address $m):7100" -- "$work/members" < /dev/null >> "$work/log" 2>&1 &
done
await() { for _ in {1..200}; do [ "$(grep -c "^$1" "$work/log")" = "$2" ] && return; sleep 0.05; done; cannot "not all ranks said '$1'"; }
await ready 3
read -r _ _ rank agent < <(grep '^ready 1' "$work/log")
sleep 1
ip -n "$net-hub" link set port2 nomaster
sleep "${AFTER:-0.6}"
[ -n "${CONTROL:-}" ] || { kill -STOP $rank $agent; sleep 2.3; kill -CONT $agent $rank; }
await done 2
grep '^rank' "$work/log"
grep -q 'event about rank [01]' "$work/log" && cannot "the pause was long enough for a loss"
wrong=$(grep -c WRONG "$work/log")
((wrong == 0)) || broken "$wrong of 2 survivors were given a member that nobody had lost"
held "both survivors were given the member that was lost"
