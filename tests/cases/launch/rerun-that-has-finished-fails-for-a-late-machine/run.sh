#!/usr/bin/env bash
# Bug: A machine is cut off, and the next attempt finishes without it. The cut then heals, and every launcher exits with 143.
# Promise: docs/running.md: the status is 0 if the work is done, whatever was lost.
# Cause: A launcher sends SIGTERM to a steward that has missed the finish. That took it for the user's, and aborted the job.
. "$(dirname "$0")/../../lib.sh"
hosts 3
for m in 0 1 2; do
  on $m timeout 90 "$orrery" run --machines 3 --spare-machines 1 --machine-index $m --meet "$(address 0):7000" --on-failure rerun \
    --rerun-command "touch $work/second" -- sh -c "touch $work/first\$ORRERY_RANK; exec sleep 90" &
  launchers[m]=$!
done
await() { until [ -e "$work/$1" ]; do ((SECONDS < 60)) || cannot "the $1 mark never came"; sleep 0.1; done; }
await first0; await first1
sever 1 0; sever 1 2
await second
sleep 3
heal
statuses=
for m in 0 2; do wait "${launchers[m]}"; statuses+=" $?"; done
[ "$statuses" = " 0 0" ] || broken "the machines that did the work gave$statuses"
held "the machines that did the work gave 0"
