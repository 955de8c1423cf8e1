#!/usr/bin/env bash
# Bug: At 10 Gbit/s and a round trip of 50 ms, a burst of 2,000 messages of 8 KB after a rest is late.
# Promise: docs/contract.md 5: "twice its wire time plus 50 ms".
# Cause: A window starts at 2 MB, and doubles in each round trip. The control has 256 messages.
. "$(dirname "$0")/../../lib.sh"
simulation case.cpp
verdict=$(timeout 90 "$work/case" ${CONTROL:+control}) || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
