#!/bin/bash
# Bug: In the simulation, a restarted machine takes a dead machine's rank for a leaver, and is never told that its successor is lost.
# Promise: docs/contract.md 4: "A wildcard receive fails within 5 s of losing any member of its context".
# Cause: It has believed a machine that missed the restart behind a cut. Newer hearsay comes 50 ms later, and is not acted on.
#   Changes to the core reshuffle the seed. The control is the seed without --leavers.
. "$(dirname "$0")/../../lib.sh"
[ -n "${CONTROL:-}" ] && mode= || mode=--leavers
output=$("$build/tests/simulate" $mode --seed 81424630)
(($(grep -c '^1 seeds,' <<< "$output") == 1)) || cannot "the simulation did not run"
! violation=$(grep -m1 '^seed ' <<< "$output") || broken "$violation"
held "everybody was told in time"
