#!/usr/bin/env bash
# Bug: Under `restart`, machine 0 is cut off, and is brought back on another host with --rejoin. Only then does the old start's rank fail, as it must,
#   and it uses up its restarts. When the cut heals, the old start stops machines 1 and 2, whose ranks were well. With POLICY=continue it gives them
#   its status instead: they exit with 7, though every rank's last run ended with 0 and the launcher that rejoined exits with 0.
# Promise: docs/running.md: "If the start that it has replaced still lives, that one's failures no longer count for the job". CHANGELOG.md: "A start
#   that --rejoin has replaced can no longer stop the job or give it its status". (R5, R11)
# Cause: The hub lives in the old start's launcher, so it takes that one's failure before the news of the rejoin can cross the cut (src/launch/hub.cpp).
#   Machine::on_message (machine.cpp) obeys it, though its own agent has told it that machine 0 was replaced. With CONTROL=1 it is machine 2 that is
#   cut off and replaced.
. "$(dirname "$0")/../../lib.sh"
hosts 4
victim=0; [ -z "${CONTROL:-}" ] || victim=2
start() {
  local host=$1 name=$2; shift 2
  on $host timeout 40 "$orrery" run -v --on-failure "${POLICY:-restart}" --restarts-per-minute 3 --pmix off "$@" -- \
    sh -c "echo ready; until [ -e $work/go ]; do [ -e $work/$name.fail ] && exit 7; sleep 0.02; done" > "$work/$name" 2>&1 &
  launcher[host]=$!
}
await_ready() {
  for _ in {1..400}; do grep -qs '^ready' "$work/$1" && return; sleep 0.05; done
  cannot "$1 did not start"
}
for m in 0 1 2; do start $m first-$m --machine-index $m --machines 3 --meet "$(address 0):7000"; done
for m in 0 1 2; do await_ready first-$m; done
sleep 1
ip -n "$net-hub" link set port$victim nomaster
sleep 4
start 3 second --machine-index $victim --rejoin "$(sed -n 's/.*agent of machine 1 is process .* at //p' "$work/first-1")"
await_ready second
sleep 1
touch "$work/first-$victim.fail"
sleep 1
ip -n "$net-hub" link set port$victim master switch
sleep 4
touch "$work/go"
for host in 1 $((2 - victim)) 3; do wait "${launcher[host]}"; statuses+=($?); done
grep -v 'is process\|^ready' "$work/first-1" "$work/second" | sed 's|.*/||'
[ "${statuses[*]}" = "0 0 0" ] || broken "the two machines that were never at fault, and the one that rejoined, exited with ${statuses[*]}"
held "the 3 current machines exited with 0"
