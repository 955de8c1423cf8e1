#!/usr/bin/env bash
# Bug: Rank 0's writes fill a link of 1 Mbit/s towards rank 1. Rank 1 sends one small message back, and is stopped for 3.9 s. Its send ends only long after 5 s.
# Promise: docs/contract.md 4: "A lasting silence causes errors by 5 s".
# Cause: The message has arrived, and only its acknowledgement can say what became of it. That waits behind the writes in the control stream.
OPERATION=reply VICTIM=1 exec "$(dirname "$0")/../slow-stream-holds-back-the-errors-of-a-stop/run.sh" "$@"
