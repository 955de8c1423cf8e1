#!/bin/bash
# Bug: With ORRERY_UNEXPECTED_BYTES=32K, a rank posts a message of 48 KB, which doesn't fit and is declined. From then on every small send from that
#   machine to that rank waits for its receive, although the receiver keeps nothing at all. A program that waits for a send of 8 bytes
#   before the receiver posts anything hangs. It takes a budget below 512 KB, so that one eager message can be longer than half of it.
# Promise: memory.md: "that machine sends it only envelopes until half the budget is free again". api.md: a send succeeds when "the receiver's machine
#   holds all the bytes", and a small one waits only "past the receiver's ORRERY_UNEXPECTED_BYTES".
# Cause: src/core/message/admission.cpp:57-61 declines even if half the budget is free, and the invitation is sent only from Admission::release
#   (line 70), which doesn't run until some waiting message is received.
# Fix: In Admission::keep, answer `deferred` instead of `declined` while `payloads.half_free()`. That was tried, and makes this case pass.
# Control: `run.sh CHECKOUT 1000000` sends a longer first message, which goes as a request and is not declined. It passes.
. "$(dirname "$0")/../../lib.sh"
native declined.cpp
timeout 60 "$orrery" run --machines 3 --unexpected-bytes 32K -- "$work/declined" "${2:-49152}" > "$work/out" 2>&1
cat "$work/out"
grep -q 'is stuck' "$work/out" && broken "a send of 8 bytes waited for 5 s, with all 32 KB of the receiver's budget free"
grep -q 'completed' "$work/out" || cannot "the job did not run"
held "a send of 8 bytes completed before its receive"
