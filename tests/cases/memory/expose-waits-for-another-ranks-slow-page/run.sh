#!/bin/bash
# Bug: A block is stuck in a slow page of one rank. A neighbour that exposes nearly all of the pin budget hangs until that page has come.
# Found by: a review of the code, by a model.
# Kind: hang
# Takes: one ordinary fault, and a pin budget that is nearly used up
# Promise: docs/limits.md, Slow memory: a slow page "holds up its own rank".
# Cause: The region waits for the pins of the slices in flight, and a stuck or stranded slice kept its own. With CONTROL=1 no page is slow.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
late=
for trial in "1 receive" "1 send" "2 receive" "2 send"; do
  read -r machines call <<< "$trial"
  ORRERY_PINNED_BYTES=64M ORRERY_PROTOCOL=pull timeout 30 "$orrery" run --machines "$machines" --ranks-per-machine $((4 / machines)) -- "$work/case" "$call" \
    > "$work/out" 2>&1 < /dev/null
  read -r _ took < <(grep '^took' "$work/out") || cannot "the job failed: $(cat "$work/out")"
  echo "machines: $machines; beside a $call, exposing took $took ms"
  ((took < 5000)) || late+=" $took"
done
[ -z "$late" ] || broken "exposing waited for the other rank's page, for$late ms"
held "exposing never waited for the other rank's page"
