#!/usr/bin/env bash
# Bug: Blocks of 200 KB cross a link with a round trip of 600 ms, which then drops all large packets. They fail after almost 6 s.
# Promise: docs/contract.md 4: errors within 5 s.
# Control: black-hole-on-a-long-link-gives-late-errors, whose link is shorter.
TRIP=600 LENGTH=200000 exec bash "$(dirname "$0")/../black-hole-on-a-long-link-gives-late-errors/run.sh" "$@"
