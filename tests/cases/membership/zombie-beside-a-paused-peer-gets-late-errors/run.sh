#!/bin/bash
# Bug: In a job of two machines, one is paused and restarted elsewhere. Its old start wakes while the other is paused, and has its errors late.
#   This case replays three seeds of the simulation.
# Found by: the simulation.
# Promise: docs/contract.md 4: an error that falls due in a pause comes within 0.5 s of the waking.
# Cause: By reading, it takes the two pauses for a suspension, which the contract allows and the simulation's check doesn't.
. "$(dirname "$0")/../../lib.sh"
for plan in {502316,504264}" --direct" "105 --stripes"; do
  read -r seed mode <<< "$plan"
  "$build/tests/simulate" --pairs "$mode" --leavers --seed "$seed" > "$work/log" && continue
  violation=$(grep -m1 'promise 4' "$work/log") || cannot "seed $seed has failed for another reason"
  broken "$violation"
done
held "no error was late"
