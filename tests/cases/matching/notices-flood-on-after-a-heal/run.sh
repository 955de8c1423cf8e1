#!/bin/bash
# Bug: After a tenth of a job of 100 machines was cut off for 6 s, on a network that repeats 5% of its datagrams some seconds later, every
#   machine sends 17 times its usual datagram traffic for about a minute. No operation failed by it here. The case runs on the simulation.
# Promise: docs/wire.md: "A beat may be lost, repeated or replayed, and says nothing that does harm when it is old." docs/limits.md admits
#   this.
# Cause: A `look` is known for a repeat only for 800 ms (src/core/membership/detector.cpp:222-225). A later copy starts a whole new flood,
#   whose datagrams are repeated in turn until the 40 hops are used up.
# Fix: Ignore the notices of a beat whose `job_age` is more than 800 ms behind this machine's own. That was tried, and makes this case pass.
#   One of the three trial changes to detector.cpp, which are this one and those of reunions-starve-behind-harmless-cuts and
#   young-agent-loses-another-job-in-a-harmless-cut, fails the existing test Detector/ATenthOfTheMachines. With CONTROL=1 no datagram is
#   repeated.
. "$(dirname "$0")/../../lib.sh"
simulation flood.cpp
timeout 90 "$work/flood" ${CONTROL:+control} > "$work/log"
cat "$work/log"
verdict=$(grep -m1 -E "^(held|broken|cannot): " "$work/log") || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
