#!/bin/bash
# Bug: A rank leaves while its large write is stuck in a slow page of another machine's rank, and is restarted. The target is told of the
#   successor, acknowledges it, exchanges messages with it, and stores a word in the region. Then the page comes, and the leaver's bytes
#   replace that word, so the successor's read returns them. The lane must not have been found stuck by then, which takes 30 ms and eight
#   round trips. Here a harmless pause of the target's agent sees to that, and a crowded host can too. It needs root, for userfaultfd.
# Promise: docs/contract.md 3: "A completed remote read returns data at least as new as the last write the target finished before the read
#   started". contract.md 4: no write from before takes effect once the two sides have resumed.
# Cause: The successor was reported before the leaver's writes were fenced, which is what begins the holdup. So the event was not kept
#   back, and its acknowledgement and the messages passed the holdup.
# Controls: CONTROL=quick has the page come at once, and CONTROL=crash has the rank exit without leaving. Both pass.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
delay=2000 end=leave
[ "${CONTROL:-}" = quick ] && delay=0
[ "${CONTROL:-}" = crash ] && end=crash
for round in 1 2 3; do
  timeout -k 2 30 "$orrery" run --machines 2 --network long-haul --on-failure restart -- "$work/case" $delay $end > "$work/out" 2>&1 < /dev/null
  grep -q 'successor reads' "$work/out" || cannot "the job failed: $(cat "$work/out")"
  grep -q 'successor reads 2' "$work/out" || broken "$(grep 'successor reads' "$work/out"), in round $round"
done
held "the target's store stood in 3 rounds of 3"
