#!/usr/bin/env bash
# Bug: A link with a round trip of 200 ms is cut four times for 1.7 s, with 0.6 s between the cuts. A receive that waits meanwhile gets peer_unreachable.
# Promise: docs/contract.md 4: a cut of up to 2 s causes no error, and only cuts with less than 0.5 s between them may count as one.
# Cause: A stream that stalls in the first cut, be it only for a probe, is given a new connection. That and the echo before it take more round trips than a lull has.
# Control: With CONTROL=1 the receive is posted after the cuts, so nothing is probed. TRIP=40 passes too.
trip=${TRIP:-200}
. "$(dirname "$0")/../../lib.sh"
native case.cpp
native ../../common/delay.cpp
hosts 2
await() { timeout 60 sh -c "until grep -q '^$1' '$work/log'; do sleep 0.05; done" 2> /dev/null || cannot "no rank said '$1'"; }
# Not every kernel has netem, so a relay between the switch and host 1 makes the delay.
on hub ip -batch - <<< "link set port1 nomaster
link add near up master switch type veth peer name far
link set far up" || cannot "no relay"
on hub "$work/delay" far port1 $((trip / 2)) &
for m in 0 1; do
  on $m timeout -k 2 100 "$orrery" run --pmix off --machines 2 --machine-index $m --meet "$(address 0):7000" --on-failure continue \
    -- "$work/case" "$work/over" >> "$work/log" 2>&1 < /dev/null &
done
await ready
sleep 1
for _ in 1 2 3 4; do
  sever 0 1
  sleep 1.7
  heal
  sleep 0.6
done
sleep 2
touch "$work/over"
await ended
cause=$(sed -n 's/^ended: //p' "$work/log")
[ "$cause" = success ] || broken "with a round trip of $trip ms, four harmless cuts gave $cause"
held "with a round trip of $trip ms, four harmless cuts gave no error"
