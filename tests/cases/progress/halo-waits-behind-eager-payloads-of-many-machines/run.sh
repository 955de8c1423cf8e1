#!/bin/bash
# Bug: At 1 Gbit/s, 200 machines each send one message of 64 KB to the same machine, or one machine sends one to each of 200. A halo that
#   follows takes 104 ms, with a bound of 51, and 261 ms with Larkspur's 499 machines. docs/limits.md admits the first direction, but gives
#   0.95 as its figure, and doesn't list the second. This case runs on the simulation.
# Promise: docs/contract.md 5: "twice its wire time plus 50 ms", where each overlapping transfer counts with min(S_j, S).
# Cause: Each link's control stream has a window of its own, of at least 80 KB (src/core/message/sender.hpp:150-151), and nothing limits
#   their sum. Only slices are held to a window for the whole port.
# Fix: Removing eager messages above 8 KB between machines (Selector::choose) makes this case pass with 9 ms. That was tried. It fails
#   only the four tests of that choice in tests/progress, and makes such sends wait for their receives, as they already do under load.
#   Eight messages of 8 KB from each machine are then still late, by 1.9, which takes a first window that shrinks with the number of links.
. "$(dirname "$0")/../../lib.sh"
simulation scenario.cpp
verdict=$(timeout 90 "$work/scenario") || cannot "the scenario did not end well"
echo "$verdict"
# Any words after the figure are a violation.
! grep -q "^control.*of the bound\. ." <<< "$verdict" || cannot "a control failed"
late=$(grep -m1 "of the bound\. ." <<< "$verdict") && broken "$late"
held "every transfer was within its bound"
