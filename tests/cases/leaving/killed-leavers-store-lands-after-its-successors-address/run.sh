#!/usr/bin/env bash
# Bug: A rank is killed in its leave and restarted, in a short cut. A peer makes a group of the successor's address, and the leaver's write and atomic land afterwards.
# Promise: A49: "A successor's address makes its predecessor lost at once."
# Cause: Such a leaver is neither dead nor out of reach, so the address loses nobody. With CONTROL=1 it is used a second after the cut.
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
