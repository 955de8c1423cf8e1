#!/bin/bash
# Bug: In a group of 129, rank 50 loses rank 100 to a cut, fails in a gather and leaves. The root's error says only that rank 50 has left.
# Promise: docs/collectives.md: `group_broken` names the lost member. (A23)
# Cause: In a group of over 128, Topology::neighbours leaves the root out of the farewells, and a leaver has last words only for farewells that it cancels.
#   With CONTROL=1 the group has 126 members.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
hosts 3
on 1 tc qdisc add dev eth0 root tbf rate 10mbit burst 64kb latency 50ms || lacks "tc with tbf"
ranks=43
[ -z "${CONTROL:-}" ] || ranks=42
: > "$work/said"
for m in 0 1 2; do
  on $m timeout -k 2 90 "$orrery" run --pmix off --machines 3 --ranks-per-machine $ranks --machine-index $m --meet "$(address 0):7000" --on-failure continue \
    -- "$work/case" "$work" >> "$work/said" 2>> "$work/job" < /dev/null &
done
# await COUNT PATTERN: waits for so many lines.
await() {
  local end=$((SECONDS + 40))
  until (($(grep -c "$2" "$work/said") >= $1)); do
    ((SECONDS < end)) || cannot "the job never said '$2': $(grep -hv '^done' "$work/said" "$work/job" | head -n 3)"
    sleep 0.05
  done
}
await $((3 * ranks - 2)) '^done'
sever 1 2
touch "$work/cut"
await 2 '^5\?0 names'
heal
touch "$work/over"
wait
grep names "$work/said"
grep -q '^0 names 50: .*left' "$work/said" && broken "rank 100 was lost, and the root was told only that rank 50 had left"
held "the root was told of the loss"
