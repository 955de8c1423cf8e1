#!/bin/bash
# Bug: A write is stuck in a slow page of its target, and its origin leaves or dies. A third rank tells the target, whose collective fails
#   and names the origin. The target repairs the region, and then the store lands on that. It needs root, for userfaultfd.
# Promise: docs/limits.md, of a stuck write: its target hears nothing of that origin's end before it has landed. The contract fences only a resumption.
# Cause: The agent keeps back the reports about the origin. A farewell ends a receive from another member, and its blame is opaque to the agent.
# With CONTROL=1 the page comes at once.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
[ -n "${CONTROL:-}" ] && delay=0 || delay=1500
lost=0
for end in crash leave; do
  timeout -k 2 30 "$orrery" run --machines 4 --on-failure continue -- "$work/case" $end 3 0 0 $delay > "$work/out" 2>&1 < /dev/null
  line=$(grep 'repaired word' "$work/out") || cannot "the job failed: $(cat "$work/out")"
  echo "$end: $line"
  [[ $line == *"holds 2" ]] || ((++lost))
done
[ $lost = 0 ] || broken "the repair was overwritten in $lost of 2 trials"
held "the repair stood in 2 trials"
