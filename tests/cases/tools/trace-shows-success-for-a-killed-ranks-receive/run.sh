#!/usr/bin/env bash
# Bug: Under `restart`, a rank is killed while it waits for a message that nobody ever sends. The trace shows that receive with the outcome "success",
#   and lasting until the successor leaves.
# Promise: docs/inspecting.md: "A slice's details give its size, tag, outcome". (I3)
# Cause: src/cli/trace/recording.cpp, FileReader: `open_` is keyed by slot and request, and `attach` doesn't close what the last process left open. So the
#   completion of the successor's leave, which has the same number, ends it. With CONTROL=1 the policy is `continue`, and there is no successor.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
timeout 25 "$orrery" run --on-failure "$([ -n "${CONTROL:-}" ] && echo continue || echo restart)" --trace "$work/trace.json" -- "$work/ranks"
grep '"name":"receive from' "$work/trace.json" || cannot "the receive is not in the trace"
! grep -q '"name":"receive from.*"outcome":"success"' "$work/trace.json" || broken "a receive for which nothing was sent has succeeded"
held "the receive has not succeeded"
