#!/bin/bash
# Bug: A rank runs again after a stop, and posts a write or atomic. Its target is told of the stop and the return at once, and the store lands just after both. This case runs on the simulation.
# Found by: the simulation.
# Promise: docs/limits.md: a target hears nothing of an origin's loss while a store of that origin is under way.
# Cause: By reading, the access arrives before the news of the stop, and the reports don't wait for its copy.
. "$(dirname "$0")/../../lib.sh"
for seed in "31008167 --stops" "31011701 --stops" "31088581 --pairs --direct --stops"; do
  # shellcheck disable=SC2086 # The seed comes with its options.
  "$build/tests/simulate" --seed $seed > "$work/log" && continue
  ! grep -q 'failed only by open bugs' "$work/log" || continue
  violation=$(grep -m1 'took effect after the news' "$work/log") || cannot "seed $seed has failed for another reason"
  broken "$violation"
done
held "no store landed after the news of its origin"
