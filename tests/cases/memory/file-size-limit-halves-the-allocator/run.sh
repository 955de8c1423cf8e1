#!/bin/bash
# Bug: Under a `ulimit -f` of 1 GB, the allocator has only 512 MB, and an Allocation of 768 MB fails.
# Found by: the independent test of the fixes, by a model.
# Promise: None in words. A program that used to run fails, and a team's default budget for checkpoints follows the arena's size.
# Cause: create_arena halves a power of two until the file fits, and the file now has one page more.
# Control: CONTROL=1 raises the limit by one page.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
(ulimit -f $((1048576 + ${CONTROL:+4} + 0)); exec timeout 20 "$orrery" run --pmix off -- "$work/case" $((768 << 20))) > "$work/log" 2>&1 < /dev/null
outcome=$(grep -m1 '^outcome: ' "$work/log") || cannot "$(cat "$work/log")"
[ "$outcome" = "outcome: allocated" ] || broken "${outcome#outcome: }"
held "768 MB were allocated"
