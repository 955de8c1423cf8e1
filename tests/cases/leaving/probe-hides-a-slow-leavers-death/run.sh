#!/bin/bash
# Bug: Rank 0's leave waits for rank 2. Rank 1 probes once for a message of rank 0, and gets `no_message`. Rank 0 is then killed. Rank 1, which has never had `peer_left`, gets no event, and its wildcard waits for ever.
# Found by: the independent test of recent fixes, by a model.
# Promise: contract.md 4: "A wildcard receive fails within 5 s of losing any member of its context". api.md, Leaving: "If the leaver dies or is cut off before it has finished, that is an ordinary loss, except to a peer whose receive or collective has had that `peer_left`". (B12, C28)
# Cause: Since 8fb2d647, PeerNews::obstacle_of_source asks the agent with `is_in_vain`, and Watches::tell_of_leave records a known leaver at once. But a probe that doesn't wait has ended with `no_message` before the answer, so no request ever fails with `peer_left`.
# Control: CONTROL=1 leaves the probe out.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
probes=1
[ -z "${CONTROL:-}" ] || probes=0
timeout 50 "$orrery" run --pmix off --machines 3 --on-failure continue -- "$work/case" "$work" $probes > "$work/log" 2>&1 < /dev/null
cat "$work/log"
outcome=$(grep -m1 '^the wildcard: ' "$work/log") || cannot "rank 1 did not get to its wildcard"
! grep -q '^the probe: peer_left' "$work/log" || held "the probe gave peer_left"
[ "$outcome" = "the wildcard: peer_died" ] || broken "10 s after the kill, a rank that never had peer_left has $outcome, and $(grep -m1 '^the event: ' "$work/log")"
held "the wildcard failed for the killed leaver"
