#!/bin/bash
# Bug: A rank is at its cap on envelopes, and its machine is cut off. A wildcard for a message of its own machine takes 83 ms. This case runs on the simulation.
# Found by: the simulation.
# Promise: docs/contract.md 5: "twice its wire time plus 50 ms".
# Cause: By reading, the wildcard is first offered to a machine that is owed a turn, and that machine is silent.
. "$(dirname "$0")/../../lib.sh"
"$build/tests/simulate" --piles --seed 21012481 > "$work/log" && held "every transfer was within its bound"
late=$(grep -m1 'promise 5' "$work/log") || cannot "the seed has failed for another reason"
broken "$late"
