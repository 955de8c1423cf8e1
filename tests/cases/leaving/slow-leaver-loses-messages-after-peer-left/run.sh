#!/bin/bash
# Bug: Rank 0's send to rank 1 succeeds. Its leave then waits for rank 2 to receive a buffer-only block, and rank 1 is told `peer_left`. If rank 0 or its agent is killed after that, rank 1 is told that the leaver has died after all, and the confirmed message is gone.
# Found by: the independent test of the core, by a model.
# Promise: docs/api.md, Leaving: a receive "then fails with `peer_left`, and those that were sent stay receivable", and after `agent_lost`, "peers that had heard of the leave keep its messages, as after a success". (A77, C6)
# Cause: Standings::standing_of gives `peer_left` for a member that is only `is_done_sending`. Its state stays `present`, so PeerFailures::update and mark_as_lost treat it like any other, and its messages are set aside and dropped.
# Control: CONTROL=1 makes the block 1 KB, so that the leave doesn't wait, and passes with the same kill. So does VICTIM=nobody. VICTIM=rank shows the bug too.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
victim=${VICTIM:-agent} block=1000000
[ -z "${CONTROL:-}" ] || block=1000
timeout 60 "$orrery" run --pmix off --machines 3 --on-failure continue -- "$work/case" "$work" "$victim" $block > "$work/log" 2>&1 < /dev/null
cat "$work/log"
outcome=$(grep -m1 '^the message: ' "$work/log") || cannot "rank 1 was never told peer_left"
[ "$outcome" = "the message: success, 42" ] || broken "after peer_left and a kill of the leaver's $victim, a confirmed message gave: ${outcome#*: }"
held "the confirmed message was receivable after peer_left (killed: $victim)"
