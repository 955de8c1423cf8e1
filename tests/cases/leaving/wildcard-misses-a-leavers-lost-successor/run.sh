#!/bin/bash
# Bug: Under `--on-failure restart`, a rank fails by returning 1 from `main`, and its machine is cut off before the successor has joined. The successor's
#   send fails with `peer_unreachable`. The peer at the other end gets no event, and its wildcard waits for as long as the cut lasts, although it
#   looks at its events all the time. The window is the restart's 0.1 s and the program's time to its join. The case holds the join back.
# Promise: docs/contract.md 4: "A wildcard receive fails within 5 s of losing any member of its context", and "a cut between two machines fails wildcards
#   at those two ends only, within 5 s of the later of the cut and the first post between them". docs/limits.md admits only the wait of a peer that
#   never reads its events.
# Cause: Losses::lose (src/core/endpoint/peer_failures.cpp:166-168) loses only members that are `present` (src/core/membership/machine.hpp:26), and this slot is
#   known as `left`. Nothing tells other machines that it will be filled again. The simulation excuses just this (tests/sim/checks/failures.cpp:238-245).
# Fix: Have the launcher announce the pending restart when a rank exits with a failure, and have the agent pass that on. If the machine is
#   lost after that, report the slot as lost, but keep the leaver's messages receivable. A clean leave must still fail no wildcard, as in
#   leaver-reported-lost-when-its-machine-goes, and in this way both cases can pass. Then take the excuse out of the check. Not tried. With
#   CONTROL=1 the successor joins just before the cut, and the case passes.
. "$(dirname "$0")/../../lib.sh"
native successor.cpp
hosts 2
export STAGE=$work
await() { timeout 30 sh -c "until [ -e '$work/$1' ]; do sleep 0.01; done" || { cat "$work/log"; cannot "the job never reached '$1'"; }; }
for m in 0 1; do
  on $m timeout 80 "$orrery" run --machines 2 --machine-index $m --meet "$(address 0):7000" --on-failure restart \
    -- "$work/successor" >> "$work/log" 2>&1 < /dev/null &
done
await started
[ -n "${CONTROL:-}" ] && { touch "$work/join"; await joined; sleep 0.5; }
sever 0 1
touch "$work/join" "$work/cut"
await failed
await done
sleep 0.2
cat "$work/log"
verdict=$(grep -m1 -E "^(held|broken): " "$work/log") || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
