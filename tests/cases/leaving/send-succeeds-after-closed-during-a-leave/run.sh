#!/bin/bash
# Bug: While one thread's leave waits for a receiver, another thread's send fails with `closed`, and a later one succeeds. The receiver sees a gap, and no error.
# Promise: docs/contract.md 2: no receive skips a lost message unless the application has acknowledged a failure.
# Cause: Only the agent refused a leaver's sends, and a pair ring that it granted afterwards took them again.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
verdict=$(timeout 60 "$orrery" run --machines 1 --ranks-per-machine 2 --bind none -- "$work/case" 2>&1 < /dev/null |
  grep -E "^(held|broken): ") || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
