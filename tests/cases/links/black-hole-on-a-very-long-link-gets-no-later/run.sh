#!/usr/bin/env bash
# No bug: black-hole-on-a-very-long-link-gives-late-errors is open for some tenths of a second, so it can't tell if the errors take 8 to 13 s again.
# Promise: docs/contract.md 4: errors within 5 s. This holds them to 7 s, and that case to the promise.
TRIP=400 LENGTH=200000 LIMIT_MS=7000 exec bash "$(dirname "$0")/../black-hole-on-a-long-link-gives-late-errors/run.sh" "$@"
