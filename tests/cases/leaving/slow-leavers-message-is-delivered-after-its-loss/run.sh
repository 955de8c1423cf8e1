#!/bin/bash
# Bug: A rank is killed while its leave waits for a receive. A peer is told of that loss, and can still receive the dead rank's messages.
# Found by: a model that held an earlier fix against the contract.
# Promise: docs/contract.md 1: a message is never delivered after the receiver has been told of its sender's loss.
# Cause: Quarantines::quarantine made orphans of a slow leaver's messages, and reported its loss all the same.
#   With CONTROL=1 the rank is killed before it leaves.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
for way in told untold agent; do
  mkdir "$work/$way"
  timeout -k 3 40 "$orrery" run --pmix off --machines 3 --on-failure continue -- "$work/case" "$work/$way" $way > "$work/log" 2>&1 < /dev/null
  verdict=$(grep -m1 -E '^(held|broken)' "$work/log") || cannot "$(cat "$work/log")"
  [ "$verdict" = held ] || broken "$way: ${verdict#*: }"
done
held "each peer took the rank either for a leaver or for dead"
