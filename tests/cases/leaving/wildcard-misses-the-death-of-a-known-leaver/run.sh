#!/bin/bash
# Bug: Rank 0's leave waits for rank 2, and a receive of rank 1 gives `peer_left`. Rank 0 is then killed. Rank 1 gets no event, and its wildcard goes on waiting.
# Found by: the review of the changed documents, by a model.
# Promise: docs/contract.md 4: "A wildcard receive fails within 5 s of losing any member of its context".
# Cause: An endpoint that has had `peer_left` counted that peer as a leaver for good. With CONTROL=1 there is no such receive.
. "$(dirname "$0")/../../lib.sh"
native ../probe-hides-a-slow-leavers-death/case.cpp
looks=-1
[ -z "${CONTROL:-}" ] || looks=0
timeout 50 "$orrery" run --pmix off --machines 3 --on-failure continue -- "$work/case" "$work" $looks > "$work/log" 2>&1 < /dev/null
outcome=$(grep -m1 '^the wildcard: ' "$work/log") || cannot "rank 1 did not get to its wildcard"
[ "$outcome" = "the wildcard: peer_died" ] || broken "10 s after the kill, $outcome"
# The same with messages of the leaver at the receiver.
native case.cpp
for way in before after; do
  mkdir "$work/$way"
  [ -z "${CONTROL:-}" ] || continue
  said=$(timeout -k 3 40 "$orrery" run --pmix off --machines 2 --on-failure continue -- "$work/case" "$work/$way" $way 2> "$work/log" < /dev/null)
  [[ $said == *"the wildcard: "* ]] || cannot "$(cat "$work/log")"
  [ "$said" = "the wildcard: peer_died, the event: peer_died" ] || broken "with a message taken $way the kill, $said"
done
held "the wildcard failed for the killed leaver"
