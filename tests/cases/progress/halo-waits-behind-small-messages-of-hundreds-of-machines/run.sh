#!/bin/bash
# Bug: At 1 Gbit/s, 499 machines each send eight messages of 8 KB to the same machine, or one machine sends eight to each of them. Halos that
#   follow are late. This case runs on the simulation.
# Promise: docs/contract.md 5: "twice its wire time plus 50 ms", where each overlapping transfer counts with min(S_j, S).
# Cause: The first window grew with the round trip, so three messages on each link went eagerly, which is 12 MB outside the ports' windows.
. "$(dirname "$0")/../../lib.sh"
simulation scenario.cpp
verdict=$(timeout 90 "$work/scenario") || cannot "the scenario did not end well"
echo "$verdict"
# Any words after the figure are a violation.
! grep -q "^control.*of the bound\. ." <<< "$verdict" || cannot "a control failed"
late=$(grep -m1 "of the bound\. ." <<< "$verdict") && broken "$late"
held "every transfer was within its bound"
