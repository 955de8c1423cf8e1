#!/bin/bash
# Bug: In a job of 70 machines, a rank sends some thirty messages of 64 KB to a machine that it has never met, over a round trip of 2 to 4 ms.
#   Most have no receive. The receives for two of the last take up to 1.11 times their bound. This case runs on the simulation.
# Promise: docs/contract.md 5: "twice its wire time plus 50 ms".
# Cause: Each envelope waited for room for a payload that then stayed behind, so one left in each round trip.
. "$(dirname "$0")/../../lib.sh"
"$build/tests/simulate" --machines 70 --seed 3004 > "$work/log" && held "every transfer was within its bound"
late=$(grep -m1 'promise 5' "$work/log") || cannot "the seed has failed for another reason"
broken "$late"
