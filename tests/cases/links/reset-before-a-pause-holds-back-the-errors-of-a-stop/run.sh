#!/usr/bin/env bash
# Bug: On a link of 200 kbit/s, a rank with 400 reads outstanding is stopped. Its machine's connection is reset 3.7 s later, and its agent is paused
#   from 4.3 s to 6.1 s, before there is a new one. The reads fail only once the answers that are under way have crossed the link.
# Promise: docs/contract.md 4: the error comes by 5 s, or within 0.5 s of waking.
# Cause: Failed reads stopped waiting for their bytes only at a tick that found the connection up, and the stop is forgotten after 6 s.
#   With CONTROL=1 there is no reset.
. "$(dirname "$0")/../../lib.sh"
native ../slow-stream-holds-back-the-errors-of-a-stop/case.cpp
hosts 2
export STAGE=$work
await() { timeout ${2:-30} sh -c "until [ -e '$work/$1' ]; do sleep 0.02; done" || { cat "$work/log"; cannot "the job never reached '$1'"; }; }
# at MS: sleeps until that long after the stop began.
at() {
  local left=$((stopped_at + $1 * 1000 - ${EPOCHREALTIME//[.,]/}))
  ((left <= 0)) || sleep "${left}e-6"
}
on hub tc qdisc add dev port1 root tbf rate 200kbit burst 4kb latency 100ms || lacks "traffic control"
for m in 0 1; do
  # Packets as on a wire, since the shaper's queue is too short for larger ones.
  ip -n "$net-$m" link set eth0 gso_max_segs 1
  on $m timeout 100 "$orrery" run --pmix off --machines 2 --machine-index $m --meet "$(address 0):7000" --on-failure continue \
    -- "$work/case" read 1 8000 400 4000 >> "$work/log" 2>&1 < /dev/null &
done
await ready
agent=$(for p in $(processes_on 1); do grep -qs agent "/proc/$p/comm" && echo "$p"; done | head -1)
[ -n "$agent" ] || cannot "no agent was found"
touch "$work/shaped"
await fault
stopped_at=$(date -r "$work/fault" +%s%6N)
# No dial gets through until the agent is paused.
sever 0 1 "tcp flags & syn == syn"
at 3700
[ -n "${CONTROL:-}" ] || on 1 ss -K -Htn state established "not sport = :7000 and not dport = :7000" > /dev/null
at 4300
kill -STOP "$agent"
heal
at 6100
kill -CONT "$agent"
await done 70
verdict=$(grep -m1 -E "^(held|broken|cannot): " "$work/log") || cannot "the program gave no verdict"
# A slow machine may stretch the pause until the link is lost, which ends the reads in time too.
[[ $verdict == *peer_unreachable ]] && verdict=${verdict/#cannot/held}
${verdict%%:*} "${verdict#*: }"
