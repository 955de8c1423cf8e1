#!/bin/bash
# Bug: On a link of 40 Mbit/s, two machines have each posted a block for which no receive waits yet. Nothing else is posted, but halos
#   to that machine then take up to 105 ms, with a bound of 50, for as long as the blocks' starts are fetched ahead. It begins at about
#   80 Mbit/s. docs/limits.md lists only large reads beside head starts. This case runs on the simulation.
# Promise: docs/contract.md 5: "twice its wire time plus 50 ms". journal/a-head-start-for-late-receives.md: "It gives way."
# Cause: Head starts keep up to eight pieces of 64 KB under way in the control streams, however slow the link is
#   (src/core/protocol/head_starts.cpp:6-10), and no window or measured rate limits them.
# Fix: Remove head starts. By their own journal page they are worth 0.006 of a step at Larkspur's size. With HeadStarts::offer made
#   empty, this case passes with 0.34, and so does tests/progress. It should also end the row `fetching-ahead` of docs/limits.md,
#   which was not tried.
. "$(dirname "$0")/../../lib.sh"
simulation scenario.cpp
verdict=$(timeout 90 "$work/scenario") || cannot "the scenario did not end well"
echo "$verdict"
# Any words after the figure are a violation.
! grep -q "^control.*of the bound\. ." <<< "$verdict" || cannot "a control failed"
late=$(grep -m1 "of the bound\. ." <<< "$verdict") && broken "$late"
held "every transfer was within its bound"
