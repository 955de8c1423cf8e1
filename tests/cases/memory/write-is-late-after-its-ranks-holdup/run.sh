#!/bin/bash
# Bug: In the simulation, a rank's write to itself ends 0.19 s after a slow page of that rank has come in.
# Promise: docs/contract.md 5: "a posted transfer finishes within twice its wire time plus 50 ms".
# Cause: The Rota waited for a read to come back in the stream, though it comes back for a lane. What the holdup itself explains is
#   slow-page-delays-its-ranks-other-transfers. Changes to the core reshuffle the seed. The control is the seed without --holdups.
. "$(dirname "$0")/../../lib.sh"
[ -n "${CONTROL:-}" ] && mode= || mode=--holdups
output=$("$build/tests/simulate" $mode --seed 41580653)
(($(grep -c '^1 seeds,' <<< "$output") == 1)) || cannot "the simulation did not run"
! violation=$(grep '^seed ' <<< "$output" | grep -m1 -v '(open: ') || broken "$violation"
held "nothing was later than its holdup explains"
