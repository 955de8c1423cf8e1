#!/usr/bin/env bash
# Bug: A rank is killed and restarted under the same agent, in a short cut. A peer makes a group of the successor's address, and is told of
#   no loss. A receive that names that member gives the dead rank's message, and the dead rank's write and atomic land afterwards.
# Promise: A49: "A successor's address makes its predecessor lost at once." And 1: no message "from a dead sender's older incarnation".
# Cause: Only the address of a later start of a machine made an endpoint lose a known peer. Resolver::answer ignored a later generation.
# Fix: That loses the peer too, until the stream has caught up. With CONTROL=1 the address is used a second after the cut.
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
