#!/bin/bash
# Bug: An agent has been replaced, or its machine has rejoined, 3 s ago. An endpoint of another job sends it a first message, during a
#   one-way cut of 0.8 s. The send fails with `peer_unreachable`. The case runs on the simulation, whose seed 7193780 shows it with a
#   harmless pause.
# Promise: docs/contract.md 4: "A pause or cut of up to 2 s, or a connection reset between live peers, causes no error, loss or duplicate."
# Cause: In its first 3.5 s, a restarted agent dates the lease on a machine that it has not heard before from its own start
#   (Detector::roster_wanted_since, src/core/membership/detector.cpp:185-189). That is meant for the rosters of the job's own machines, but
#   also applies to a stranger that asks for a connection, whose lease then has only what is left of the 3.5 s.
# Fix: Date it back only for a machine of the job. That was tried, and makes this case and the seed pass. With CONTROL=1 the agent is 5 s
#   old.
. "$(dirname "$0")/../../lib.sh"
simulation young.cpp
timeout 90 "$work/young" ${CONTROL:+control} > "$work/log"
cat "$work/log"
verdict=$(grep -m1 -E "^(held|broken|cannot): " "$work/log") || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
