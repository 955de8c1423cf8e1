#!/usr/bin/env bash
# Bug: 100 simulated machines share one core, and every rank sends to every other for the first time. Live machines are reported lost.
# Promise: docs/contract.md 5: "Between live, connected peers, a posted transfer finishes".
# Cause: The first contacts and the pongs wait for seconds in the agents' queues, and count as a cut. No agent is silent for 2 s.
# Control: With CONTROL=1 there are 20 machines.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
machines=100
[ -z "${CONTROL:-}" ] || machines=20
core=$(taskset -cp $$ | grep -oP ': \K\d+')
taskset -c "$core" timeout -k 5 60 "$orrery" run --machines $machines -- "$work/case" > "$work/log" 2>&1 < /dev/null
status=$?
grep -m1 '^failed' "$work/log"
((status == 0)) || broken "the job ended with $status"
held "$machines machines traded their messages"
