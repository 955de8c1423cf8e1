#!/bin/bash
# Bug: A rank has a receive, a wildcard or a message of a live peer waiting in each of many contexts, and 63 other ranks die. Each death walks
#   all those contexts, so the agent stands still, and the last errors are late. This case runs on the simulation.
# Promise: docs/contract.md 4: "Peers that were not involved carry on throughout".
# Cause: Losses::set_messages_aside and Inbox::fail_hopeless_receives had no way to find the contexts that concern one peer.
. "$(dirname "$0")/../../lib.sh"
simulation scenario.cpp
verdict=$(timeout 90 "$work/scenario") || cannot "the scenario did not end well"
echo "$verdict"
frozen=$(grep -m1 "^frozen" <<< "$verdict") && broken "$frozen"
held "the deaths cost less than the posts had"
