#!/usr/bin/env bash
# Bug: A program in a process group of its own is leaving in a short cut when its wrapper is killed, and the rank is restarted. A peer makes
#   a group of the successor's address, and is told `peer_died` of a process that runs, and whose leave then succeeds.
# Promise: 1: "A sender that leaves cleanly has not died". A38: events and causes are true.
# Cause: An address told only of leaves that had ended.
# Fix: It also tells of an unfinished one, which loses nobody. With CONTROL=1 the address is used a second after the cut.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
hosts 2
cd "$work"
await() { timeout 30 sh -c "until [ -e '$1' ]; do sleep 0.01; done" || { cat log; cannot "the job never reached '$1'"; }; }
for m in 0 1; do
  on $m timeout 60 "$orrery" run --pmix off --machines 2 --machine-index $m --meet "$(address 0):7000" --on-failure restart \
    -- sh -c '"$0"; exit $?' "$work/case" >> log 2>&1 < /dev/null &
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
