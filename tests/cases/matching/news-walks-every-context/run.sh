#!/bin/bash
# Bug: A rank has a receive, a wildcard or a message of a live peer waiting in each of many contexts, and 63 other ranks die. Each death walks
#   all those contexts, so the agent stands still, and the last errors are late. This case runs on the simulation.
# Promise: docs/contract.md 4: "Peers that were not involved carry on throughout".
# Cause: Losses::set_messages_aside and Inbox::fail_hopeless_receives had no way to find the contexts that concern one peer.
. "$(dirname "$0")/../../lib.sh"
g++ -std=c++20 -O1 -DNDEBUG -DFMT_HEADER_ONLY=1 -I"$checkout/tests" -I"$checkout/src" -I"$checkout/include" "$here/scenario.cpp" \
  "$build/tests/sim/liborrery_sim.a" "$build"/src/{core,wire,base}/liborrery_*.a -lsodium \
  $(pkg-config --libs absl_flat_hash_map absl_btree) -o "$work/scenario" || cannot "scenario.cpp does not compile"
verdict=$(timeout 90 "$work/scenario") || cannot "the scenario did not end well"
echo "$verdict"
frozen=$(grep -m1 "^frozen" <<< "$verdict") && broken "$frozen"
held "the deaths cost less than the posts had"
