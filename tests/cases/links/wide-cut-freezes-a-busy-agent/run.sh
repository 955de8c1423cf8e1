#!/bin/bash
# Bug: A rank has many operations under way with a live peer, and one cut takes hundreds of other machines away. Their losses fall into one tick,
#   and each walks all those operations, so the agent stands still for long enough that its ranks may kill it. This case runs on the simulation.
# Promise: docs/contract.md 4: "Peers that were not involved carry on throughout".
# Cause: Outbox::abort and Puller::abort walked their whole pools for each machine, and Losses::lose every context and claim.
. "$(dirname "$0")/../../lib.sh"
simulation scenario.cpp
verdict=$(timeout 90 "$work/scenario") || cannot "the scenario did not end well"
echo "$verdict"
frozen=$(grep -m1 "^frozen" <<< "$verdict") && broken "$frozen"
held "the losses cost less than the posts had"
