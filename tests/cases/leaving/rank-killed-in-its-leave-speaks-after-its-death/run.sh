#!/usr/bin/env bash
# Bug: A rank is killed in its leave, in a short cut, and restarted. A peer makes a group of the successor's address, and is told that the
#   rank has died. After the cut that rank is `resumed`, or called a leaver, and its message is delivered.
# Promise: 1: a dead sender's message is never delivered "after the receiver has been told of that loss". A38: events and causes are true.
# Cause: The address calls a leave that was not finished a death, but the stream calls it a leave.
# Fix: An unfinished leave loses nobody. With CONTROL=1 the address is used a second after the cut.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
hosts 2
cd "$work"
await() { timeout 30 sh -c "until [ -e '$1' ]; do sleep 0.01; done" || { cat log; cannot "the job never reached '$1'"; }; }
for m in 0 1; do
  on $m timeout 60 "$orrery" run --pmix off --machines 2 --machine-index $m --meet "$(address 0):7000" --on-failure restart \
    -- "$work/case" >> log 2>&1 < /dev/null &
done
await ready
sever 0 1
touch cut
await restarted
[ -z "${CONTROL:-}" ] || { heal; sleep 1; }
touch go
await grouped
[ -n "${CONTROL:-}" ] || heal
wait
verdict=$(grep -m1 -E "^(held|broken|cannot): " log) || { cat log; cannot "the program gave no verdict"; }
${verdict%%:*} "${verdict#*: }"
