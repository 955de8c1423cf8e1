#!/bin/bash
# Bug: Rank 1's leave waits for buffer-only sends that the cap on envelopes holds back. Rank 0 has had `peer_left` for another tag. Rank 1 is killed and restarted. Rank 0 gets only the event of a clean leaver's successor, receives the first few hundred messages and then the successor's. No error and no event tells of the death or of the hole.
# Found by: the independent test of the core, by a model.
# Promise: contract.md 2: "no receive skips a lost message and takes a later one, unless the application has been told of the failure". api.md, Leaving: such a peer "hears of the loss only once it has received them all. A receive that matches any other gives `message_withdrawn`." (C11, A38)
# Cause: A known leaver's loss is put off, and only envelopes give `message_withdrawn`. Messages that were held back have none here, and the successor's event had the cause `peer_left`.
# Control: CONTROL=1 leaves out the receive that gets `peer_left`. DEFAULTS=1 shows it with no setting, and 2.2 million messages.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
asks=1 count=1000 limit="--envelope-limit 256"
[ -z "${DEFAULTS:-}" ] || count=2200000 limit=
[ -z "${CONTROL:-}" ] || asks=0
timeout -k 3 60 "$orrery" run --pmix off --machines 2 --on-failure restart $limit -- "$work/case" $asks $count > "$work/log" 2>&1 < /dev/null
cat "$work/log"
outcome=$(grep -m1 '^outcome: ' "$work/log") || cannot "rank 0 did not get the successor's message"
[[ $outcome == "outcome: $count of"* || $outcome != *", and 0 errors"* ]] || broken "${outcome#outcome: }"
held "${outcome#outcome: }"
