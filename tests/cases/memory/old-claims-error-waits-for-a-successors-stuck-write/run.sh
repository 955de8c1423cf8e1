#!/bin/bash
# Bug: A rank has acknowledged a peer's death and its successor, whose write is then stuck in a slow page. Receiving a claimed message
#   of the dead incarnation fails only when that page has come. It needs root, for userfaultfd.
# Promise: contract.md 4: an operation with a crashed peer fails within 5 s.
# Cause: `Endpoints::is_news` takes the error for news, as the acknowledgement has erased the record of the loss.
# With CONTROL=1 the page comes at once.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
[ -n "${CONTROL:-}" ] && delay=0 || delay=7000
timeout -k 2 40 "$orrery" run --machines 2 --on-failure restart -- "$work/case" $delay > "$work/out" 2>&1 < /dev/null
line=$(grep -o '[0-9]* ms until.*' "$work/out") || cannot "the job failed: $(cat "$work/out")"
[ "${line%% *}" -le 5000 ] || broken "$line"
held "$line"
