#!/usr/bin/env bash
# Bug: Two live machines have a sound link of 256 kbit/s with a queue of 200 ms. Rank 0 sends 384 KB, and rank 1 sends 16 B back five times a second.
#   After 4.5 s the sends fail with `peer_unreachable`. At KBIT=1000 it happens in some runs.
# Promise: docs/contract.md 5: "Between live, connected peers, a posted transfer finishes". (B13) docs/limits.md excuses only links of under 64 kbit/s.
# Cause: Rank 1's acknowledgement waits behind rank 0's bytes. LinkWatchdog::stream_crawls ignores those while anything is undelivered, and the few bytes that
#   go out don't count before a connection's 2,400th (ByteProgress::rises_to). With CONTROL=1 rank 1 sends nothing.
. "$(dirname "$0")/../../lib.sh"
native upload.cpp
hosts 2
export STAGE=$work
kbit=${KBIT:-256}
await() { timeout ${2:-30} sh -c "until [ -e '$work/$1' ]; do sleep 0.02; done" || { cat "$work/log"; cannot "the job never reached '$1'"; }; }
for m in 0 1; do
  ip -n "$net-$m" link set eth0 gso_max_segs "${SEGMENTS:-1}"
  on $m timeout 100 "$orrery" run --pmix off --machines 2 --machine-index $m --meet "$(address 0):7000" --on-failure continue \
    -- "$work/upload" $((kbit * 1500)) >> "$work/log" 2>&1 < /dev/null &
done
await ready
for port in port0 port1; do
  on hub tc qdisc add dev $port root tbf rate ${kbit}kbit burst 4kb latency 200ms || lacks "traffic control"
done
touch "$work/shaped"
await done 60
verdict=$(grep -m1 -E "^(held|broken|cannot): " "$work/log") || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
