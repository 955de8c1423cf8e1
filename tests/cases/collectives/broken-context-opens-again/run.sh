#!/bin/bash
# Bug: After a loss, one rank tries a barrier in one fresh context after another before it has acknowledged the return. Each fails at once,
#   and 4,200 take 4 ms. The other members have acknowledged it, and come to the first of those contexts. They wait there for ever, with
#   every rank alive. The case tries a million contexts, so that a higher limit does not pass.
# Promise: docs/api.md: once "a collective has failed at any member, the group's collectives fail for good with `group_broken`". docs/contract.md 4:
#   "It never hangs". No document names the limit.
# Cause: An endpoint remembers its last 4,096 closed contexts (src/core/message/receiver.cpp:9 and 170-173), and a member bids farewell only once
#   (bid_farewell in src/rank/collective/collective.cpp). So an older farewell is lost at a member that has not yet reached that context.
# Fix: Never forget a closed context. Runs of consecutive contexts with one culprit can share an entry. If there must be a bound, keep the lowest and
#   highest of those forgotten, and take all between them for closed. Not tried. With CONTROL=1 there are 4,000 tries, and the case passes.
. "$(dirname "$0")/../../lib.sh"
native retries.cpp
timeout 20 "$orrery" run --machines 3 --on-failure restart -- "$work/retries" $([ -n "${CONTROL:-}" ] && echo 4000 || echo 1000000) > "$work/log" 2>&1 < /dev/null
cat "$work/log"
[ "$(grep -c -e "enters the barrier" -e "barriers failed" "$work/log")" = 3 ] || cannot "the ranks did not reach the barrier"
told=$(grep -c "left the barrier: group_broken" "$work/log")
((told == 2)) || broken "$((2 - told)) of 2 ranks still waited after 15 s in a barrier that had failed at rank 0"
held "the barrier failed at both other ranks"
