#!/usr/bin/env bash
# Bug: If the first of two cards passes datagrams but no TCP from the start, the machines lose each other.
# Promise: docs/launcher.md: "messages take the first card that works".
# Cause: A path is judged by its probes and by its open connections, and never by a dial that goes unheard. With CONTROL=1 it passes nothing.
. "$(dirname "$0")/../../lib.sh"
native ../failed-card-ends-the-job/traffic.cpp
hosts 2
second_cards 2
if [ -n "${CONTROL:-}" ]; then sever 0 1; else sever 0 1 "ip protocol tcp"; fi

export STAGE=$work
touch "$work/stop"
for m in 0 1; do
  on $m timeout -k 2 60 "$orrery" run --machines 2 --ranks-per-machine 1 --machine-index $m --meet 10.79.0.1:7000 \
    --listen eth0,eth1 -- "$work/traffic" 100000 1 1 > "$work/said$m" 2>&1 < /dev/null &
  launchers[m]=$!
done
wait "${launchers[0]}"
status=$?
ended_by_itself $status
((status == 0)) || broken "the job has the status $status: $(grep -h '^error' "$work"/said?)"
held "the job runs over the second card"
