#!/usr/bin/env bash
# Bug: A buffer-only send of some megabytes spends most of its bound in page faults, though a longer one has come and gone before it.
# Promise: docs/contract.md 5: "a posted transfer finishes within twice its wire time plus 50 ms".
# Cause: Each of four lengths per doubling had memory of its own. Faults are counted here, as their time depends on the host.
#   In the control all messages have the same length.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
verdict=$(timeout 60 "$orrery" run --pmix off --machines 1 --ranks-per-machine 2 -- "$work/case" ${CONTROL:+control} | grep -m1 -oE "(held|broken): .*") ||
  cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
