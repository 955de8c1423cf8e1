#!/bin/bash
# Bug: A sender has a large message under way to a receive that has matched it. It calls leave, is killed before that returns, and is restarted.
#   If a slice that could no longer be read arrives after the news of the successor, the receive never completes. Dropping the request
#   blocks too, until the successor leaves or is lost. The case gets that order from a pause of 0.65 s of the receiver's agent.
#   By the code, a large write takes the same path, and would then keep the target's `withdraw` and `leave` from returning.
# Promise: contract.md 4: "Any operation involving a crashed or cut-off peer completes with an error within 5 seconds. It never hangs".
# Cause: src/core/transfer/puller.cpp:208-212. A slice whose source is exiting makes the transfer wait for the news of that death, unless the slot's
#   state is `left` at that moment. A leaver's death is never announced, and by then the state is the successor's `present`.
#   Losses::succeed_leaver (src/core/endpoint/peer_failures.cpp:127-132) ends the leaver's reads for this very reason, but not its sends and writes.
#   The simulation restarts a leaver only after its leave has returned.
# Fix: Have Losses::succeed_leaver abort every pull from the leaver, whatever its purpose. That was tried, and makes this case pass, and also
#   leavers-write-lands-after-its-successors.
# Control: `run.sh CHECKOUT control` kills the sender without a leave, and passes.
. "$(dirname "$0")/../../lib.sh"
native obituary.cpp
for round in 1 2 3; do
  timeout 35 "$orrery" run --machines 2 --on-failure restart -- "$work/obituary" "${2:-}" > "$work/out" 2>&1
  cat "$work/out"
  grep -q 'the receive hangs' "$work/out" && broken "a receive from a killed rank had not completed after 12 s, in round $round"
  grep -q 'the receive ended' "$work/out" || cannot "the job did not run"
done
held "the receive ended in 3 rounds of 3"
