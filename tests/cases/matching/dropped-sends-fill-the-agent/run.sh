#!/bin/bash
# Bug: A rank sends to one that is at its cap on envelopes, and drops each request. The agent keeps every envelope, without any limit, and
#   would run out of memory and take the machine's other ranks with it.
# Promise: docs/contract.md, limits: "Bad input from one rank or peer fails that party only." docs/api.md limits an endpoint to 2^21 requests.
# Cause: A dropped send gave its request back, but keeps its place in the line.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
verdict=$(ORRERY_ENVELOPE_LIMIT=16 timeout 240 "$orrery" run --machines 1 --ranks-per-machine 1 -- "$work/case" 2>&1 < /dev/null |
  grep -m1 -E "^(held|broken): ") || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
