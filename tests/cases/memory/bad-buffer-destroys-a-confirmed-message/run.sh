#!/bin/bash
# Bug: A receive is given a bad buffer, and fails with `bad_buffer`. The message is gone, though its send has succeeded, and the corrected
#   call gets the sender's next message instead. That happens to a receive of an eager message of over 8 KB whose buffer is good for the
#   first 8 KB. A pulled message is gone too, and there the sender, whose buffer is good, is told `bad_buffer`. The case only prints that.
# Promise: docs/api.md, of `bad_buffer`: "Fix the call. Nothing else is harmed." docs/contract.md: "Bad input from one rank or peer fails that party only."
# Cause: The library checks only 8 KB (src/rank/api/operations.cpp:27-30), and the agent has released the message
#   (src/core/message/receiver.cpp:282) by the time that its write fails (src/agent/reporter.cpp:36).
# Fix: Write an eager payload before the message is released, and keep the message if that fails. Give the sender of a pulled one another
#   cause. Not tried. With CONTROL=1 only receives whose first page is bad are made, and the case passes.
. "$(dirname "$0")/../../lib.sh"
native retry.cpp
for layout in "--machines 2" "--ranks-per-machine 2"; do
  echo "$layout"
  timeout 50 "$orrery" run $layout -- "$work/retry" 2>&1 < /dev/null || echo "the job failed"
done | tee "$work/log"
grep -q "the job failed" "$work/log" && cannot "the job failed"
lost=$(grep -c ^LOST "$work/log") all=$(grep -c "the fixed call" "$work/log")
((lost == 0)) || broken "in $lost of $all trials a send succeeded, and its message was gone after the receiver's bad_buffer"
held "no confirmed message was lost in $all trials"
