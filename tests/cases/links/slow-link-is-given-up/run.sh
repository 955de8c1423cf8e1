#!/bin/bash
# Bug: Two live machines have a sound link of 1 Mbit/s, which is never cut. Six messages of 250 KB, which need 13 s, mostly fail after 4.4 s
#   with "its machine cannot be reached", and otherwise take 36 s. At 2 Mbit/s, 16 messages of 256 KB, which need 17 s, had not arrived
#   after 45 s.
# Promise: docs/contract.md 5: "Between live, connected peers, a posted transfer finishes within twice its wire time plus 50 ms".
#   docs/limits.md admits this only for 256 kbit/s or less.
# Cause: Only an acknowledgement of a whole frame counts as progress (LinkWatchdog::watch_progress, src/core/link/links.cpp:247-275). A frame
#   that takes over a second has its connection replaced after 1, 2 and 4 s, which throws away the part that had arrived, and the link is
#   given up at 4.4 s. Puller::tick (src/core/transfer/puller.cpp:85-89) treats slices likewise.
# Fix: Count bytes as progress, not frames: ask the host whether TCP has delivered or received anything on that machine's connections since
#   the last tick, and neither redial nor give up while it has. Not tried. With CONTROL=1 the link has 8 Mbit/s.
. "$(dirname "$0")/../../lib.sh"
native slow.cpp
hosts 2
export STAGE=$work
await() { timeout ${2:-30} sh -c "until [ -e '$work/$1' ]; do sleep 0.005; done" || { cat "$work/log"; cannot "the job never reached '$1'"; }; }
for ((m = 0; m < 2; ++m)); do
  on $m timeout 100 "$orrery" run --machines 2 --machine-index $m --meet "$(address 0):7000" --on-failure continue \
    -- "$work/slow" ${CONTROL:+control} >> "$work/log" 2>&1 < /dev/null &
done
await ready
rate=1mbit
[ -z "${CONTROL:-}" ] || rate=8mbit
for port in port0 port1; do
  on hub tc qdisc add dev $port root tbf rate $rate burst 4kb latency 200ms || lacks "traffic control"
done
touch "$work/shaped"
await done 80
cat "$work/log"
verdict=$(grep -m1 -E "^(held|broken|cannot): " "$work/log") || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
