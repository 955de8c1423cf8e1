#!/bin/bash
# Bug: Rank 1's leave is waiting. Rank 0 posts a receive that names it, finds it unfinished, and drops it. Rank 1 is killed. Rank 0, which has never had `peer_left`, gets no event, and its wildcard waits for ever, as long as a message of rank 1 is unreceived.
# Found by: the independent test of the core, by a model.
# Promise: contract.md 4: "A wildcard receive fails within 5 s of losing any member of its context". api.md, Leaving: the death "is an ordinary loss" but to "a peer whose receive or collective has had that `peer_left`". (B12, C28)
# Cause: Matcher::start(CancelCommand) holds a cancel until the agent has answered `is_in_vain` (holds_cancel), but a drop takes the `abandon` branch before it. Watches::tell_of_leave has recorded a known leaver all the same.
# Control: CONTROL=1 leaves the dropped receive out.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
way=drop
[ -z "${CONTROL:-}" ] || way=none
timeout -k 3 40 "$orrery" run --pmix off --machines 2 --on-failure continue -- "$work/case" $way > "$work/log" 2>&1 < /dev/null
cat "$work/log"
outcome=$(grep -m1 '^the wildcard: ' "$work/log") || cannot "rank 0 did not get to its wildcard"
! grep -q '^the receive: finished' "$work/log" || held "the receive had finished"
[ "$outcome" = "the wildcard: peer_died" ] || broken "10 s after the kill, a rank that never had peer_left has $outcome, and $(grep -m1 '^the event: ' "$work/log")"
held "the wildcard failed for the killed leaver"
