#!/bin/bash
# Bug: A rank leaves, which succeeds, and its machine is then switched off. A rank on a machine that never had business with it waits on a
#   wildcard for somebody else. That wildcard fails, and names the leaver as unreachable.
# Promise: docs/contract.md 1: "A sender that leaves cleanly has not died: what it sent successfully stays receivable, and nobody's wildcard
#   fails." docs/limits.md admits this.
# Cause: A leave is told only to machines with a link (src/core/endpoint/rank_lifecycle.cpp:204), and not even to the neighbours that exchange
#   beats with this one. The others presume the rank present, so the end of their lease loses it (Losses::lose in
#   src/core/endpoint/peer_failures.cpp).
# Fix: Let beats carry which ranks have left, as a bit for each slot and its generation, and complete a leave only once the neighbours have
#   echoed it. A neighbour that floods a suspicion adds those bits to its notice. A machine without a link holds no messages of the leaver,
#   so it needs no order in a stream. Not tried. With CONTROL=1 the leaver has a link to machine 0.
. "$(dirname "$0")/../../lib.sh"
native leaver.cpp
hosts 3
export STAGE=$work
await() { timeout ${2:-30} sh -c "until [ -e '$work/$1' ]; do sleep 0.005; done" || { cat "$work/log"; cannot "the job never reached '$1'"; }; }
for ((m = 0; m < 3; ++m)); do
  on $m timeout 100 "$orrery" run --machines 3 --machine-index $m --meet "$(address 0):7000" --on-failure continue \
    -- "$work/leaver" ${CONTROL:+control} >> "$work/log" 2>&1 < /dev/null &
done
await left
sever 2 0; sever 2 1
touch "$work/off"
await done 80
cat "$work/log"
verdict=$(grep -m1 -E "^(held|broken|cannot): " "$work/log") || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
