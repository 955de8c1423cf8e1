#!/usr/bin/env bash
# Bug: Rank 0's writes fill a link of 128 kbit/s towards rank 1. Rank 1 sends one small message back, and is stopped for 3.9 s. Its send ends after about 10 s.
# Promise: docs/contract.md 4: "A lasting silence causes errors by 5 s".
# Cause: Its acknowledgement waits behind what the socket and the stream already hold, which is over 100 KB.
[ -n "${CONTROL:-}" ] && rate=1mbit || rate=128kbit
RATE=$rate SIZE=8000 COUNT=400 OPERATION=reply VICTIM=1 exec "$(dirname "$0")/../slow-stream-holds-back-the-errors-of-a-stop/run.sh" "$@"
