#!/bin/bash
# Bug: An agent has four descriptors left, and eleven machines send to its rank at once and wait for answers. Live peers are lost.
# Promise: docs/contract.md 5: "Between live, connected peers, a posted transfer finishes".
# Cause: TcpNetwork::free_descriptors closes lanes, but never an idle control connection. With CONTROL=1 the agent has 200 left.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
left=4
[ -z "${CONTROL:-}" ] || left=200
timeout -k 2 60 "$orrery" run --machines 12 -- "$work/case" $left > "$work/said" 2> "$work/job" < /dev/null
cat "$work/job"
verdict=$(grep -m 1 -E '^(held|broken): ' "$work/said") || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
