#!/usr/bin/env bash
# Bug: Rank 3's machine is cut off for 5 s, and afterwards it blames the first peer that it lost. Another rank, which has lost only rank 3, names rank 3 if it hears of that in the group of all.
#   But if it hears of it first in a smaller group of the same context, it names the sound rank: in the group of all, in a group that has grown, and in a group of just those two.
# Promise: docs/api.md: `group_broken` names the member that was lost, and "One that hears of the cut from others names the end that it has lost itself."
# Cause: A blame was weighed only if both its ends were members of the group that heard it first, and later groups took it from the closed context.
#   It runs twice at once: as one job, and as four jobs of one rank. With CONTROL=1 the group of all hears of it first.
. "$(dirname "$0")/../../lib.sh"
native members.cpp
cd "$work" || exit 2
hosts 4
: > "$work/log"
for m in 0 1 2 3; do
  on $m timeout 40 "$orrery" run --pmix off --on-failure continue --machines 4 --ranks-per-machine 1 --machine-index $m --meet "$(address 0):7000" \
    --listen "$(address $m):7100" -- "$work/members" "$work/go" < /dev/null >> "$work/log" 2>&1 &
  on $m timeout 40 "$orrery" run --pmix off --on-failure continue --machines 1 --ranks-per-machine 1 --machine-index 0 --meet "$(address $m):7001" \
    --listen "$(address $m):7101" -- "$work/members" "$work/go" $m < /dev/null >> "$work/log" 2>&1 &
done
for _ in {1..200}; do [ "$(grep -c ^ready "$work/log")" = 8 ] && break; sleep 0.05; done
[ "$(grep -c ^ready "$work/log")" = 8 ] || cannot "the job did not start"
ip -n "$net-hub" link set port3 nomaster
sleep 5
ip -n "$net-hub" link set port3 master switch
sleep 3
touch "$work/go"
wait
grep -v '^ready\|^done' "$work/log"
[ "$(grep -c ^done "$work/log")" = 8 ] || cannot "the ranks did not finish"
! grep -q 'another rank was lost' "$work/log" || cannot "a sound rank was lost too"
wrong=$(grep -c WRONG "$work/log")
((wrong == 0)) || broken "$wrong errors named a sound member"
held "no error named a sound member"
