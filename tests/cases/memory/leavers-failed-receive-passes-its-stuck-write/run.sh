#!/bin/bash
# Bug: In the simulation, a receive from a rank that has left fails with peer_unreachable, and a stuck write of that rank lands afterwards.
# Promise: docs/limits.md: the target of a stuck write "hears nothing of that origin's loss, leave or successor" before it has landed.
# Cause: See the journal. Changes to the core reshuffle the seed, so it may not show. The control is the seed without --holdups.
. "$(dirname "$0")/../../lib.sh"
[ -n "${CONTROL:-}" ] && mode= || mode=--holdups
output=$("$build/tests/simulate" --leavers $mode --seed 54401400)
(($(grep -c '^1 seeds,' <<< "$output") == 1)) || cannot "the simulation did not run"
! violation=$(grep '^seed ' <<< "$output" | grep -m1 -v '(open: ') || broken "$violation"
held "the seed kept the promises"
