#!/bin/bash
# Bug: A rank sends a result, which succeeds. Its `leave` returns the error for a buffer-only send to a third rank, which has died, and the
#   process then ends by `_exit`. The receiver takes it for dead, and the result is lost.
# Promise: docs/api.md, Leaving: after an error of the flush, "The leave went ahead". docs/running.md: a rank that leaves and then fails gives `peer_left`. (C6, R9)
# Cause: The leave lingers for a buffer-only send to a live receiver, and peers are told only afterwards. With CONTROL=1 there is no such send.
. "$(dirname "$0")/../../lib.sh"
native linger.cpp
timeout 25 "$orrery" run --machines 3 --ranks-per-machine 1 --on-failure continue -- "$work/linger" > "$work/log" 2>&1 < /dev/null
cat "$work/log"
grep -q ^left: "$work/log" && grep -q ^result: "$work/log" || cannot "the ranks did not finish"
grep -q '^result: arrived' "$work/log" || broken "the leave had returned, and a message that was sent successfully is lost"
held "the message arrived"
