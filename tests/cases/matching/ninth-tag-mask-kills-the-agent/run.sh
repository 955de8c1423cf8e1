#!/bin/bash
# Bug: A rank has a deep queue of unmatched messages, below the cap, and has searched it with eight shapes of receive (a tag mask, with or
#   without a source). It then posts a thousand receives of a ninth shape. The agent stands still for seconds, so its ranks take it for dead
#   and kill it. Every rank of that machine fails with agent_lost, and the messages that it had confirmed to their senders are gone. The
#   case goes on to a sixteenth shape, so that a higher limit does not pass. All settings are the defaults. A million waiting messages were
#   enough for that here, and with half a million the receives took 5 s.
# Promise: contract.md: "Below [the cap], a posted receive matches behind any number of unmatched messages", and promise 5. memory.md, of further
#   masks: "matching stays quick, at the cost of the memory". limits.md: "Each further tag mask adds an index to a deep queue".
# Cause: src/core/match/unexpected_queue.cpp:28-29 and 128. Past `view_limit` there is no index, and each receive walks the whole queue. Turn
#   (src/core/command_batch.hpp) admits 256 such commands in one round, during which the agent has no pulse and serves nobody.
# Fix: Let a new shape take the place of the view that was used least recently, or else end a rank's turn once it has walked a few thousand
#   envelopes. Not tried.
# Control: `run.sh CHECKOUT 8` uses eight masks, and passes.
. "$(dirname "$0")/../../lib.sh"
native masks.cpp
timeout 110 "$orrery" run --machines 2 --ranks-per-machine 2 --on-failure continue -- "$work/masks" "${2:-16}" > "$work/out" 2>&1
status=$?
cat "$work/out"
grep -q '^ready' "$work/out" || cannot "the queue was not built"
[ $status = 0 ] || broken "$(grep -c '^FAILED' "$work/out") of 4 ranks failed with no fault (status $status)"
worst=$(sed -n 's/^worst //p' "$work/out")
[ "$worst" -lt 1000 ] || broken "an empty message between two other ranks took $worst ms"
held "the slowest message between two other ranks took $worst ms"
