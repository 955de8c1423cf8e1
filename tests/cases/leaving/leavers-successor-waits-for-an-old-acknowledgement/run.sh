#!/bin/bash
# Bug: A wildcard gets a message of a leaver's successor only once its rank has acknowledged an older report of that slot, 0.85 s later.
#   This case replays a seed of the simulation.
# Found by: the simulation.
# Promise: docs/contract.md 5: a posted transfer finishes within twice its wire time plus 50 ms.
# Cause: It has not been traced. The message may rightly have been set aside, in a way that the check doesn't know.
. "$(dirname "$0")/../../lib.sh"
"$build/tests/simulate" --pairs --direct --leavers --seed 504868 > "$work/log" && held "no transfer was late"
violation=$(grep -m1 'promise 5' "$work/log") || cannot "the seed has failed for another reason"
broken "$violation"
