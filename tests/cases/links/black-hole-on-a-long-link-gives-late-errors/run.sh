#!/bin/bash
# Bug: Blocks of 1 MB cross a link with a round trip of 200 ms. The path then drops all large packets for good, and passes small ones.
#   The send and the receive fail only after about 19 s.
# Promise: docs/contract.md 4: "Any operation involving a crashed or cut-off peer completes with an error within 5 seconds." (B12, C18)
# Cause: BlackHoleWatch gives a new connection a fixed second to get stuck, and LinkWatchdog::watch_lanes replaces a stuck lane after a fixed second.
#   The handshakes of the connection and its lanes take longer than that here, so only the 15 s of Puller::watch_lanes end the link.
# Control: TRIP=20 passes.
trip=${TRIP:-200} length=${LENGTH:-1000000} seconds=30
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
sever 0 1 "ip length > 1000"
touch "$work/fault"
await sent
await received
grep -q '^none' "$work/log" && broken "with a round trip of $trip ms, no error came in $seconds s"
took=$(awk '/^error/ { print $2 }' "$work/log" | sort -n | tail -1)
((took <= ${LIMIT_MS:-5000})) || broken "with a round trip of $trip ms, the last error came after $took ms"
held "with a round trip of $trip ms, the last error came after $took ms"
