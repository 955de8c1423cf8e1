#!/usr/bin/env bash
# Bug: 23 live machines send messages of 4,000 B to one whose port has 4 Mbit/s and a queue of 200 ms. There is no fault, and the port drops about a
#   tenth of the packets. After 4.5 s some sends fail with `peer_unreachable`. With a short queue they fail sooner, and the error blames the path's MTU.
# Promise: docs/contract.md 5: "Between live, connected peers, a posted transfer finishes". (B13, A38) docs/limits.md excuses only links of under 64 kbit/s,
#   queues of 2 s and 20% loss.
# Cause: A sender whose large packets all lose out at the full port is given up at the stall limit or by the BlackHoleWatch, though echoes come.
#   With CONTROL=1 one machine sends all the bytes.
. "$(dirname "$0")/../../lib.sh"
native gather.cpp
machines=${MACHINES:-24} kbit=${KBIT:-4000}
senders=$((machines - 1))
[ -z "${CONTROL:-}" ] || senders=1
hosts "$machines"
export STAGE=$work
await() { timeout ${2:-30} sh -c "until [ -e '$work/$1' ]; do sleep 0.02; done" || { cat "$work/log"; cannot "the job never reached '$1'"; }; }
for ((m = 0; m < machines; ++m)); do
  ip -n "$net-$m" link set eth0 gso_max_segs "${SEGMENTS:-1}"
  on $m timeout 100 "$orrery" run --pmix off --machines "$machines" --machine-index $m --meet "$(address 0):7000" --on-failure continue \
    -- "$work/gather" $senders $((kbit * 1500)) "${LENGTH:-4000}" >> "$work/log" 2>&1 < /dev/null &
done
await ready
sleep 0.2
on hub tc qdisc add dev port0 root tbf rate ${kbit}kbit burst "${BURST:-4kb}" latency "${QUEUE:-200ms}" || lacks "traffic control"
touch "$work/shaped"
await done 60
read -r sent dropped < <(on hub tc -s qdisc show dev port0 | sed -n 's/.* \([0-9]*\) pkt (dropped \([0-9]*\).*/\1 \2/p')
port="the port dropped $((100 * dropped / (sent + dropped)))% of its packets"
failures=$(grep -c '^failed: .*send to' "$work/log")
grep -m1 '^failed: .*send to' "$work/log"
grep -q '^failed' "$work/log" && broken "$failures of $senders live senders failed, and $port"
held "the messages of $senders senders $(grep '^took' "$work/log"), and $port"
