#!/bin/bash
# Bug: Rank 1 has had `peer_left` of rank 0, whose leave is waiting, and has yet to receive a confirmed message of it. Rank 0 is killed. Rank 1's wildcard for another tag goes on waiting.
# Found by: the developer, while fixing wildcard-misses-the-death-of-a-known-leaver.
# Promise: docs/contract.md 4: "A wildcard receive fails within 5 s of losing any member of its context".
# Cause: That message must stay receivable, and must not be delivered after the news of the loss. So the news waits for it. With CONTROL=1 it is received first.
. "$(dirname "$0")/../../lib.sh"
native ../wildcard-misses-the-death-of-a-known-leaver/case.cpp
way=never
[ -z "${CONTROL:-}" ] || way=before
timeout -k 3 40 "$orrery" run --pmix off --machines 2 --on-failure continue -- "$work/case" "$work" $way > "$work/log" 2>&1 < /dev/null
outcome=$(grep -m1 '^the wildcard: ' "$work/log") || cannot "$(cat "$work/log")"
[[ $outcome == "the wildcard: peer_died"* ]] || broken "8 s after the kill, $outcome"
held "the wildcard failed for the killed leaver"
