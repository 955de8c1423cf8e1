#!/bin/bash
# Bug: In the simulation, a rank's message to itself ends 0.15 s after a slow page of that rank has come in.
# Promise: docs/contract.md 5: "a posted transfer finishes within twice its wire time plus 50 ms".
# Cause: Inferred. The Rota keeps a turn for a machine that is cut off. Changes to the core reshuffle the seed, so it may not show.
#   The control is the seed without --holdups.
. "$(dirname "$0")/../../lib.sh"
[ -n "${CONTROL:-}" ] && mode= || mode=--holdups
output=$("$build/tests/simulate" $mode --seed 61060951)
(($(grep -c '^1 seeds,' <<< "$output") == 1)) || cannot "the simulation did not run"
! violation=$(grep '^seed ' <<< "$output" | grep -m1 -v '(open: ') || broken "$violation"
held "nothing was later than its holdup explains"
