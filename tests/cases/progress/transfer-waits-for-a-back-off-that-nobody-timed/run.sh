#!/bin/bash
# Bug: In the simulation, a receive of 14 B that is posted 2.4 s after a cut of 3.1 s has healed takes 0.78 s.
# Promise: docs/contract.md 5, which sets apart only the 2 s after a cut.
# Cause: The connection is still in TCP's back-off. Changes to the core reshuffle the seed, so it may not show. The control is the next seed.
. "$(dirname "$0")/../../lib.sh"
[ -n "${CONTROL:-}" ] && seed=44103869 || seed=44103868
output=$("$build/tests/simulate" --flaps --seed $seed)
(($(grep -c '^1 seeds,' <<< "$output") == 1)) || cannot "the simulation did not run"
! violation=$(grep -m1 '^seed ' <<< "$output") || broken "$violation"
held "the seed kept the promises"
