#!/bin/bash
# Bug: A rank's memory is stuck for 10 s. In one seed its leave fails 50 ms after that has ended. In another, a receive into a bad buffer fails only when a copy into other buffers has ended.
#   In others, a receive from a peer that is gone ends only after the copies that have piled up. This case runs on the simulation.
# Found by: the simulation.
# Promise: docs/contract.md 4: "completes with an error within 5 seconds".
# Cause: By reading, the leave waits for the next tick to give up a machine, and the receive's copy waits behind the stuck one.
. "$(dirname "$0")/../../lib.sh"
late=() other=
for plan in 98002674 98003699 3952 31039054 62001973 501688 {61200136,62200006,62200751,62200805}" --pairs --direct"; do
  read -ra arguments <<< "$plan"
  "$build/tests/simulate" --holdups --seed "${arguments[@]}" > "$work/log" && continue
  ! grep -q 'failed only by open bugs' "$work/log" || continue
  if line=$(grep -m1 'promise 4' "$work/log"); then late+=("$line"); else other=$plan; fi
done
[ -z "$other" ] || cannot "seed $other has failed for another reason"
[ ${#late[@]} = 0 ] || { printf '%s\n' "${late[@]}"; broken "${#late[@]} seeds have an operation that ends later than its holdup explains"; }
held "no error came later than its holdup explains"
