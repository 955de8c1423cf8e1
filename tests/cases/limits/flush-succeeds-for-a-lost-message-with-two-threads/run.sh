#!/bin/bash
# Bug: Two threads each make a buffer-only send and then call `flush`. The receiver dies, so both messages are lost while both flushes
#   wait. One flush reports the loss. The other reports success, although it was waiting for its own thread's message, which was lost.
# Promise: docs/contract.md 4, an operation "never reports success unless it really succeeded". orrery.hpp: `flush` "Waits for the
#   buffer-only sends made so far", and "Every call is thread-safe". docs/api.md: "`flush` waits for delivery, and reports the first loss."
# Cause: There is one error for the endpoint, and the first flush to wake takes it away (src/rank/session/session_reports.cpp:214).
# Fix: Let every flush that was under way when a loss was noted report it. That was tried, and the case then passes.
. "$(dirname "$0")/../../lib.sh"
native flush.cpp
timeout 30 "$orrery" run --machines 2 --ranks-per-machine 1 --on-failure continue -- "$work/flush" 2>&1 | tee "$work/out"
[ "$(grep -c '^flush after' "$work/out")" = 2 ] || cannot "the job did not get that far"
false=$(grep -c 'message: success' "$work/out")
[ "$false" = 0 ] || broken "$false of 2 flushes reported success for a lost message"
held "both flushes reported the loss"
