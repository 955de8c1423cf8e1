#!/bin/bash
# Bug: Three kinds of transfer are late on links with a round trip of 10 or 20 ms. The first large read from a machine takes 1.5 times its
#   bound. A halo behind a burst of 64 KB messages takes 1.25. And a block between two live ranks takes 1.15 if another rank of the sender's
#   machine is restarted in the middle of a write, as in the simulation's seed 1469078. docs/limits.md admits all three, with lower
#   figures for the first two. This case runs on the simulation.
# Promise: docs/contract.md 5: "twice its wire time plus 50 ms", with one round trip once two machines have met.
# Cause: (1) Nothing dials the source's lanes for a read before its first fetch arrives, as Outbox::prepare_lanes
#   (src/core/message/sender.cpp:301) runs only for sends and writes. (2) On a long link a window quadruples in each round trip
#   (src/core/pacing/congestion_window.hpp:148-149), and overshoots. (3) Puller::fence_writes (src/core/transfer/puller.cpp:141) replaces the control
#   connection and then all lanes, one after the other, to keep one slice from landing.
# Fix: (1) Call prepare_lanes for every new connection on a long link, in Outbox::reopen_lanes. (2) Remove the quadrupling. Both were tried,
#   give 0.66 and 0.85, and pass tests/progress. (3) Have the lane throw the failed write's slice away instead of reconnecting. Not tried.
. "$(dirname "$0")/../../lib.sh"
simulation scenario.cpp
verdict=$(timeout 90 "$work/scenario") || cannot "the scenario did not end well"
echo "$verdict"
# Any words after the figure are a violation.
! grep -q "^control.*of the bound\. ." <<< "$verdict" || cannot "a control failed"
late=$(grep -m1 "of the bound\. ." <<< "$verdict") && broken "$late"
held "every transfer was within its bound"
