#!/bin/bash
# Bug: In two seeds of 800,000, a small message takes 79 ms with a bound of 57, and 57 ms with one of 51.
# Promise: docs/contract.md 5: "a posted transfer finishes within twice its wire time plus 50 ms".
# Cause: Envelopes waited for room that they did not use, and fetches behind payloads in the stream. Changes to the core reshuffle these seeds, so the
#   journal names a scripted test for each.
. "$(dirname "$0")/../lib.sh"
output=$("$build/tests/simulate" --seed 7470457; "$build/tests/simulate" --seed 8153397 --stops)
(($(grep -c '^1 seeds' <<< "$output") == 2)) || cannot "the simulation did not run"
! violation=$(grep -m1 '^seed ' <<< "$output") || broken "$violation"
held "both seeds kept the promises"
