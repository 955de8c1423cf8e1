#!/bin/bash
# Bug: Messages of 30 KB cross a link with a round trip of 400 ms. TCP is cut once, for 1.8 s. Both ends get peer_unreachable.
# Promise: docs/contract.md 4: a pause or cut of up to 2 s causes no error. (C23)
# Cause: The 4.4 s that a stall may last (Links, stall_limit) are fixed, and a new connection needs several round trips of them after the cut.
# Control: TRIP=200 passes.
trip=${TRIP:-400} length=${LENGTH:-30000} seconds=8 cut=${CUT:-1.8}
. "$(dirname "$0")/../../lib.sh"
native ../../common/stream/case.cpp
native ../../common/delay.cpp
hosts 2
export STAGE=$work
await() { timeout 60 sh -c "until [ -e '$work/$1' ]; do sleep 0.02; done" || { cat "$work/log"; cannot "the job never reached '$1'"; }; }
# Not every kernel has netem, so a relay between the switch and host 1 makes the delay.
on hub ip -batch - <<< "link set port1 nomaster
link add near up master switch type veth peer name far
link set far up" || cannot "no relay"
on hub "$work/delay" far port1 $((trip / 2)) &
for m in 0 1; do
  ip -n "$net-$m" link set eth0 gso_max_segs 1
  on $m timeout 100 "$orrery" run --pmix off --machines 2 --machine-index $m --meet "$(address 0):7000" --on-failure continue \
    -- "$work/case" "$length" "$seconds" >> "$work/log" 2>&1 < /dev/null &
done
await ready
sleep 2
touch "$work/fault"
sever 0 1 "${ONLY-meta l4proto tcp}"
sleep "$cut"
heal
await sent
await received
error=$(grep -m1 '^error' "$work/log") && broken "with a round trip of $trip ms, a cut of $cut s gave ${error##* }"
held "with a round trip of $trip ms, a cut of $cut s gave no error"
