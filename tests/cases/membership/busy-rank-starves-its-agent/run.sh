#!/bin/bash
# Bug: A rank computes in 2,500 threads on the core that its agent runs on. Its peers' operations fail with "its machine cannot be reached".
# Promise: docs/contract.md 4: "A rank that computes for minutes without a call is alive".
# Cause: The agent waits for the core behind those threads for longer than a lease, and sends no heartbeat meanwhile.
# Fix: An agent that is starved gives such a rank the lowest priority. With CONTROL=1 there are 100 threads.
. "$(dirname "$0")/../../lib.sh"
native ../busy-rank-is-declared-stopped/busy.cpp
core=$(/usr/bin/python3 -c 'import os; print(min(os.sched_getaffinity(0)))')
taskset -c "$core" timeout 90 "$orrery" run --machines 2 -- "$work/busy" ${CONTROL:+control} > "$work/log" 2>&1 < /dev/null
cat "$work/log"
verdict=$(grep -m1 -E "^(held|broken|cannot): " "$work/log") || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
