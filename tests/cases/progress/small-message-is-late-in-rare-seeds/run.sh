#!/bin/bash
# Bug: In one seed of 800,000, a small message takes 79 ms with a bound of 57.
# Promise: docs/contract.md 5: "a posted transfer finishes within twice its wire time plus 50 ms".
# Cause: Envelopes waited for room that they did not use. Changes to the core reshuffle the seed, so the journal names a scripted test.
. "$(dirname "$0")/../../lib.sh"
output=$("$build/tests/simulate" --seed 7470457)
(($(grep -c '^1 seeds' <<< "$output") == 1)) || cannot "the simulation did not run"
! violation=$(grep -m1 '^seed ' <<< "$output") || broken "$violation"
held "the seed kept the promises"
