#!/bin/bash
# Bug: Messages of 30 KB cross a link with a round trip of 340 ms, which then drops large packets. The receive often fails just after 5 s.
# Promise: docs/contract.md 4: errors within 5 s.
# Control: a round trip of 100 ms.
[ -n "${CONTROL:-}" ] && trip=100 || trip=340
TRIP=$trip LENGTH=30000 exec bash "$(dirname "$0")/../black-hole-on-a-long-link-gives-late-errors/run.sh" "$@"
