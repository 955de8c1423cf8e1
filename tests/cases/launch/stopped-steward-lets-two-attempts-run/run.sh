#!/usr/bin/env bash
# Bug: A machine is cut off, and its steward alone is stopped. Its rank still runs when the next attempt begins.
# Promise: docs/running.md: "A machine that is cut off has killed its ranks before the next attempt begins."
# Cause: Only the steward enforced the lease. With CONTROL=1 it is not stopped.
. "$(dirname "$0")/../../lib.sh"
hosts 3
for m in 0 1 2; do
  on $m timeout -k 2 90 "$orrery" run --machines 3 --spare-machines 1 --machine-index $m --meet "$(address 0):7000" --on-failure rerun \
    --rerun-command "sh -c 'flock -sn $work/held true || touch $work/overlap; touch $work/second'" \
    -- sh -c "[ \$ORRERY_RANK = 0 ] && exec sleep 90; exec 9> $work/held; flock 9; touch $work/first; exec sleep 90" &
done
await() { until [ -e "$work/$1" ]; do ((SECONDS < 60)) || cannot "the $1 mark never came"; sleep 0.1; done; }
await first
steward=$(ps -o pid=,comm= -p "$(processes_on 1 | paste -sd,)" | awk '$2 == "orrery-steward" { print $1 }')
[ -n "$steward" ] || cannot "machine 1 has no steward"
sever 1 0; sever 1 2
[ -n "${CONTROL:-}" ] || kill -STOP "$steward"
await second
[ ! -e "$work/overlap" ] || broken "the first attempt's rank still ran as the second began"
held "the first attempt's rank had ended before the second began"
