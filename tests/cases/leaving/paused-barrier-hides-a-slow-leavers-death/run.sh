#!/bin/bash
# Bug: Rank 0 is paused for 0.8 s in a barrier, which succeeds. Rank 1, of the same machine, is then killed amid a leave that waits for a
#   buffer-only send. Rank 0 gets no event, and its wildcard waits for ever, though none of its calls has ever given `peer_left` or any other error.
# Found by: the independent test of the core, by a model.
# Promise: docs/contract.md 4: "A wildcard receive fails within 5 s of losing any member of its context".
# Cause: The barrier's own probe for that member had the agent take it for a leaver, though the probe's error was never passed on.
# With CONTROL=1 there is no pause.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
for _ in 1 2 3; do
  timeout 18 "$orrery" run --pmix off --ranks-per-machine 2 --on-failure continue -- "$work/case" ${CONTROL:+control} > "$work/log" 2>&1 < /dev/null
  grep -q 'killed by SIGKILL' "$work/log" && outcome=$(grep -m1 '^the wildcard: ' "$work/log") || { cat "$work/log"; cannot "rank 0 did not get to its wildcard"; }
  [ "$outcome" = "the wildcard: peer_died, with an event" ] || broken "11 s after the kill, $outcome"
done
# A barrier that does need the leaver must still fail.
native absent.cpp
for delay in 0 1000; do
  outcome=$(timeout 18 "$orrery" run --pmix off --ranks-per-machine 2 -- "$work/absent" $delay 2> "$work/log" < /dev/null)
  [ "$outcome" = group_broken ] || broken "a barrier that began $delay ms after the leave gave ${outcome:-nothing}"
done
held "the wildcard failed for the killed leaver"
