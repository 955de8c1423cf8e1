#!/usr/bin/env bash
# Bug: Blocks of 200 KB cross a link with a round trip of 400 ms, which then drops all large packets. They failed after 8 to 13 s.
#   What is left is an error just after 5 s, in some runs. A pass proves no fix.
# Promise: docs/contract.md 4: errors within 5 s.
# Control: black-hole-on-a-long-link-gives-late-errors, whose link is shorter.
TRIP=400 LENGTH=200000 exec bash "$(dirname "$0")/../black-hole-on-a-long-link-gives-late-errors/run.sh" "$@"
