#!/bin/bash
# Bug: A rank is stuck in a slow page during a cut. An endpoint that is opened 5.7 s after the cut has healed is told that this rank is unreachable. This case runs on the simulation.
# Found by: the simulation.
# Promise: docs/contract.md 4: only a lasting silence causes errors.
# Cause: By reading, the rank is not reported back before its page comes, and the new endpoint gets the loss that still stands.
. "$(dirname "$0")/../../lib.sh"
"$build/tests/simulate" --seed 31044164 --holdups > "$work/log" && held "nobody was told of an old loss"
! grep -q 'failed only by open bugs' "$work/log" || held "nobody was told of an old loss"
violation=$(grep -m1 'falsely told' "$work/log") || cannot "the seed has failed for another reason"
broken "$violation"
