#!/bin/bash
# Bug: With no fault, one thread is in `leave`, which waits for its flush. Another thread's send_buffered succeeds meanwhile. The leave
#   cancels that send and reports success, and the live receiver gets message_withdrawn.
# Promise: docs/api.md: "Every call is thread-safe". docs/contract.md, limits: of buffer-only sends, "Leaving cleanly flushes them first"
#   (C37). orrery.hpp, `leave`: "After a success, all that was sent successfully stays receivable" (A5). The send should have been flushed, or
#   refused with `closed`.
# Cause: Session::leave flushes only the sends made before it (src/rank/session/session.cpp:174), while posts are admitted until the phase changes
#   after that flush (session.cpp:199). The loss of the later send is never looked at.
# Fix: Refuse buffer-only sends from the start of the leave, or flush until none is left under the lock that changes the phase.
. "$(dirname "$0")/../../lib.sh"
native racing.cpp
timeout -k 5 25 "$orrery" run --machines 2 --ranks-per-machine 1 -- "$work/racing" ${CONTROL:+control} < /dev/null 2>&1 | tee "$work/out"
grep -q "^receive:" "$work/out" || cannot "the job did not finish"
grep -q "send: success" "$work/out" && grep -q "leave: success" "$work/out" && ! grep -q "receive: success" "$work/out" &&
  broken "the send and the leave succeeded, and the message was lost"
held "the message arrived, or the sender was told"
