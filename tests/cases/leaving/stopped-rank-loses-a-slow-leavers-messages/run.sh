#!/bin/bash
# Bug: Rank 0's send to rank 1 succeeds. Its leave then waits for rank 2, and rank 1 is told `peer_left`. Rank 1 is stopped for 5 s, and rank 0 is killed meanwhile, or after that but before rank 1 has acknowledged its events. The confirmed message is gone, though rank 1 acknowledges everything and gives nobody up.
# Found by: the independent test of the core, by a model.
# Promise: docs/api.md, Leaving: a peer that has had `peer_left` "keeps the messages whose sends had succeeded". (A77, C6)
# Cause: Quarantines::quarantine makes a slow leaver's messages orphans only if the endpoint is not `out_of_touch` and has no quarantine for that peer yet. The receiver's own stop sets them aside as ordinary messages, and the leaver's death then finds a quarantine. So they never come back, and a successor discards them.
# Control: CONTROL=1 stops rank 1 for only 1 s, with the same kill. POLICY=restart and WAKE_FIRST=1 show the bug too.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
stop=5000
[ -z "${CONTROL:-}" ] || stop=700
timeout 50 "$orrery" run --pmix off --machines 3 --on-failure "${POLICY:-continue}" -- "$work/case" "$work" $stop > "$work/log" 2>&1 < /dev/null
cat "$work/log"
outcome=$(grep -m1 '^the message: ' "$work/log") || cannot "rank 1 was never told peer_left"
[ "$outcome" = "the message: success, 42" ] || broken "after peer_left, a stop of the receiver and a kill of the leaver, a confirmed message gave: ${outcome#*: }"
held "the confirmed message was receivable after peer_left"
