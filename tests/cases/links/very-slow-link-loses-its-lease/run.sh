#!/bin/bash
# Bug: Two live machines have a link of 32 kbit/s, which is never cut. A message of 60 KB, which needs 16 s, fails after about 4 s with "its
#   machine cannot be reached".
# Promise: docs/contract.md 5: "Between live, connected peers, a posted transfer finishes within twice its wire time plus 50 ms".
# Cause: The heartbeats share the link's queue with the data, and are dropped or held up there until the lease ends. With CONTROL=1 the link
#   has 1 Mbit/s.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
hosts 2
for m in 0 1; do
  on $m timeout -k 2 40 "$orrery" run --machines 2 --machine-index $m --meet "$(address 0):7000" --on-failure continue \
    -- "$work/case" "$work/ready" "$work/shaped" >> "$work/log" 2>&1 < /dev/null &
done
timeout 20 sh -c "until [ -e '$work/ready' ]; do sleep 0.01; done" || cannot "the job did not start"
rate=32kbit
[ -z "${CONTROL:-}" ] || rate=1mbit
for port in port0 port1; do
  on hub tc qdisc add dev $port root tbf rate $rate burst 4kb latency 2s || lacks "traffic control"
done
touch "$work/shaped"
timeout 25 sh -c "until grep -qE '^(held|broken): ' '$work/log'; do sleep 0.1; done" || cannot "the program gave no verdict"
verdict=$(grep -m1 -E "^(held|broken): " "$work/log")
${verdict%%:*} "${verdict#*: }"
