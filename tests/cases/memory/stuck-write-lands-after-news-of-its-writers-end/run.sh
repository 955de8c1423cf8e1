#!/bin/bash
# Bug: A write is stuck in a slow page of its target, and its origin leaves or dies. The target's receive from it fails, the target
#   repairs the region, and then the store lands on that. It needs root, for userfaultfd.
# Promise: docs/limits.md, of a stuck write: its target hears nothing of that origin's end before it has landed. The contract fences only a resumption.
# Cause: A leave makes no PeerReport, so nothing barred the errors that name the leaver, and they passed the holdup. And a lane from
#   another machine began no holdup until it was found stuck, so a death that was heard of before then was reported at once.
# With CONTROL=1 the page comes at once. ONLY="leave 8192" runs one trial.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
[ -n "${CONTROL:-}" ] && delay=0 || delay=1000
trials=("leave 8192" "crash 8192" "crash 73728")
[ -n "${ONLY:-}" ] && trials=("$ONLY")
lost=0
for trial in "${trials[@]}"; do
  timeout -k 2 30 "$orrery" run --machines 2 --network long-haul --on-failure continue -- "$work/case" $trial $delay > "$work/out" 2>&1 < /dev/null
  line=$(grep 'repaired word' "$work/out") || cannot "the job failed: $(cat "$work/out")"
  echo "$trial: $line"
  [[ $line == *"holds 2" ]] || ((++lost))
done
[ $lost = 0 ] || broken "the repair was overwritten in $lost of ${#trials[@]} trials"
held "the repair stood in ${#trials[@]} trials"
