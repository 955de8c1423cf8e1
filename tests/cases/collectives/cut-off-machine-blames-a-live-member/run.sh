#!/usr/bin/env bash
# Bug: Rank 2's machine is cut off for 5 s. Once that has healed, the rank enters a barrier in a fresh context before it has looked at its events. That fails,
#   as it must. But ranks 0 and 1, which never lost each other, are both told that rank 0 was lost.
# Promise: docs/api.md: `group_broken` names the member that was lost, or at which a collective has failed. (A23, A38)
# Cause: comes_of_own_absence (src/core/membership/absence.hpp) knows only stops and pauses, so GroupState::look_for_losses blames the first peer
#   that rank 2 lost, and the others take that over. With CONTROL=1 it acknowledges its events first.
. "$(dirname "$0")/../../lib.sh"
native members.cpp
hosts 3
: > "$work/log"
for m in 0 1 2; do
  on $m timeout 25 "$orrery" run --pmix off --on-failure continue --machines 3 --ranks-per-machine 1 --machine-index $m --meet "$(address 0):7000" \
    --listen "$(address $m):7100" -- "$work/members" "$work/go" < /dev/null >> "$work/log" 2>&1 &
done
for _ in {1..200}; do [ "$(grep -c ^ready "$work/log")" = 3 ] && break; sleep 0.05; done
grep -q '^ready 2' "$work/log" || cannot "the job did not start"
ip -n "$net-hub" link set port2 nomaster
sleep 5
ip -n "$net-hub" link set port2 master switch
sleep 3
touch "$work/go"
wait
grep -v '^ready\|^done' "$work/log"
[ "$(grep -c ^done "$work/log")" = 3 ] || cannot "the ranks did not finish"
wrong=$(grep -c WRONG "$work/log")
((wrong == 0)) || broken "$wrong healthy members were told that a healthy member was lost"
held "no error named a healthy member"
