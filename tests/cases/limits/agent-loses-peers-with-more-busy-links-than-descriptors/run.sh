#!/bin/bash
# Bug: An agent has four descriptors left, and its rank keeps sending to eleven machines at once, at 10 Mbit/s in all.
#   A send fails, though its peer is alive and in reach.
# Found by: the author of the parking of idle links, a model.
# Kind: false loss
# Takes: a low `ulimit -n`
# Promise: docs/contract.md 5: "Between live, connected peers, a posted transfer finishes".
# Cause: Links::park_idle_links passes over a link that awaits an acknowledgement, so busy links never take turns. With CONTROL=1 the agent has 200 left.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
left=4
[ -z "${CONTROL:-}" ] || left=200
hosts 1
on 0 ip link set lo mtu 1500
on 0 tc qdisc add dev lo root tbf rate 10mbit burst 32k latency 100ms || lacks "tc"
(sleep 12 && on 0 tc qdisc delete dev lo root) &
on 0 timeout -k 2 60 "$orrery" run --machines 12 -- "$work/case" $left > "$work/said" 2> "$work/job" < /dev/null
cat "$work/job"
verdict=$(grep -m 1 -E '^(held|broken): ' "$work/said") || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
