#!/bin/bash
# Bug: The halves of a large job are cut apart, and the cut heals. From then on the path only has harmless cuts, of 2 s in every 3.2 s. Most
#   pairs of live machines are never reported back: 28,222 of 45,000 losses still stood after a minute. The case runs on the simulation, for
#   its 300 machines.
# Promise: docs/contract.md 4: "When a cut heals or a rank restarts, the application gets an event", and "A pause or cut of up to 2 s ...
#   causes no error". docs/limits.md admits only that reunions "can take several times" 3.2 s.
# Cause: Detector::has_turn_while_lost (src/core/membership/detector.cpp:362-368) gives each lost machine one tick in 64, always at the same
#   phase. A turn that falls into a cut is not made up for, though the neighbours' silence shows the cut.
# Fix: Count ticks towards the turns only while the lost neighbours, which are asked four times a second, answer, or vary the phase from
#   round to round. The latter was tried, and has all back after 12.8 s. One of the three trial changes to detector.cpp, which are this one
#   and those of notices-flood-on-after-a-heal and young-agent-loses-another-job-in-a-harmless-cut, fails the existing test
#   Detector/ATenthOfTheMachines. With CONTROL=1 there are no further cuts, and all are back after 6.4 s.
. "$(dirname "$0")/../../lib.sh"
simulation reunion.cpp
timeout 90 "$work/reunion" ${CONTROL:+control} > "$work/log"
cat "$work/log"
verdict=$(grep -m1 -E "^(held|broken|cannot): " "$work/log") || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
