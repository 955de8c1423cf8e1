#!/bin/bash
# Bug: As in killed-leavers-held-messages-vanish-before-its-successors, but the first successor returns an error from main while rank 0 computes, and is restarted too. Rank 0 gets only `restarted` with `peer_left`, and skips the lost messages with no sign of a failure.
# Found by: the independent test of the fixes, by a model.
# Promise: contract.md 2: "no receive skips a lost message and takes a later one, unless the application has been told of the failure". api.md: "The event then has the cause of the loss". (C11)
# Cause: The return's cause is all that tells of the loss, and PeerLog::record lets a later return replace one that has not been taken.
# Control: With CONTROL=1 the first successor doesn't fail. DEFAULTS=1 shows it with no setting, and 2.2 million messages.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
fails=1 count=1000 limit="--envelope-limit 256"
[ -z "${DEFAULTS:-}" ] || count=2200000 limit=
[ -z "${CONTROL:-}" ] || fails=0
timeout -k 3 60 "$orrery" run --pmix off --machines 2 --on-failure restart $limit -- "$work/case" $fails $count "$work/once" > "$work/log" 2>&1 < /dev/null
cat "$work/log"
outcome=$(grep -m1 '^outcome: ' "$work/log") || cannot "rank 0 did not get the successor's message"
[[ $outcome == "outcome: $count of"* || $outcome != *", and 0 errors"* ]] || broken "${outcome#outcome: }"
held "${outcome#outcome: }"
