#!/usr/bin/env bash
# Bug: Under `continue`, where no rank is ever restarted, an agent dies while its ranks are still starting up, and is replaced. No rank has joined yet.
#   When they do, `Job::restarted()` is true in those of that machine, and the world's first barrier fails at every rank.
# Promise: include/orrery/orrery.hpp: restarted() is "Whether this process succeeds an earlier incarnation of its rank". docs/running.md: it is true
#   for a rank that "is started again". (R7, R8)
# Cause: src/core/engine.cpp:72: `generation > 0 || !card.original()` counts a replaced agent like a rejoined machine, though the ledger could tell that
#   the slot was never used. src/rank/collective/group_state.cpp:94 then breaks the world. With CONTROL=1 the agent is not killed.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
timeout 20 "$orrery" run -v --pmix off --on-failure continue --machines 2 --ranks-per-machine 2 -- sh -c "sleep 2; exec $work/ranks" > "$work/job" 2>&1 &
for _ in {1..200}; do grep -qs 'rank 3 is process' "$work/job" && break; sleep 0.02; done
[ -n "${CONTROL:-}" ] || kill -KILL "$(sed -n 's/.*agent of machine 1 is process \([0-9]*\) .*/\1/p' "$work/job")"
wait
grep -v 'is process' "$work/job"
(($(grep -c 'restarted: ' "$work/job") == 4)) || cannot "not every rank joined"
wrong=$(grep -c 'restarted: yes' "$work/job")
((wrong == 0)) || broken "$wrong ranks in their first run were told that they had restarted"
held "no rank was told that it had restarted"
