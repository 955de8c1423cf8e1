#!/usr/bin/env bash
# Bug: A member's allreduce succeeds, and so does its leave, but its last message is never delivered. Its partner, which a debugger has held for 4 s, then fails
#   in that allreduce with "the peer left". It takes a step of up to 16 KB on a direct connection, and a partner whose budget for unexpected messages has just filled.
# Found by: the independent check of the core's promises, by a model.
# Kind: lost data
# Takes: an unusual setting (ORRERY_ALLOW_STOPPED), a hold of over 3 s, and a flood. This case lowers the budget to 512 KB, so that it fills within a tick.
# Promise: docs/collectives.md: "A short collective may succeed while its last messages are on their way. `leave` waits for those." After a successful leave, all
#   that was sent successfully stays receivable, and with that setting a hold is only a pause. (K24, A5, C49)
# Cause: `RequestSlots::send` (src/rank/collective/request_slots.cpp) counts a step as done once it is written to a direct connection. If it is then repeated
#   through the agents and its payload is declined, the bytes stay with the sender. `Session::leave` (src/rank/session/session.cpp) waits only 3 s for such
#   steps and then cancels them, and `Session::finish` ignores the outcome of an `Owner::step`.
# Fix: Treat those steps as buffer-only sends: wait for them as long as their receiver lives, and fail the leave if one is lost.
# Seen: 10 of 10 runs, and the control in 0 of 5.
# A full budget closes the connection at the agent's next tick, so six jobs try. With CONTROL=1 there is no flood.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
export ORRERY_ALLOW_STOPPED=on ORRERY_UNEXPECTED_BYTES=524288
for _ in {1..6}; do
  timeout -k 3 30 "$orrery" run --machines 3 -- "$work/ranks" $((${CONTROL:-0} ? 0 : 100)) >> "$work/log" 2>&1 < /dev/null &
  sleep 0.5
done
wait
failures=$(grep -c '^held rank: allreduce' "$work/log") &&
  broken "in $failures of 6 jobs, $(grep -m 1 '^held rank: allreduce' "$work/log"); $(grep -c '^leaver: its' "$work/log") leavers saw only successes"
[ "$(grep -c '^held rank: success' "$work/log")" = 6 ] || cannot "a job failed: $(cat "$work/log")"
held "the held rank's allreduce succeeded in 6 jobs"
