#!/usr/bin/env bash
# Bug: A rank has used over a third of its reserve. Its receives and probes then fail with `system`, even those whose messages it has long held. So it can't
#   take the messages that fill its reserve.
# Found by: the independent test of the last fixes to teams and to matching without memory, by a model.
# Kind: false error
# Takes: an empty heap, and enough arrivals to use a third of the reserve
# Promise: docs/memory.md: "A new receive, probe or claim fails with `system`, unless its message is there."
# Cause: Session::admit_and_submit in src/rank/session/session_posts.hpp calls `has_memory_for(command)` before `submit` has filled in `command.source`. So
#   it looks for a message of the default source.
# Fix: Fill in the source before that check. Not tried.
# Seen: 2 of 2 runs, on 1eade504 in 1 of 1, and the control in 0 of 1.
#   With CONTROL=1 there are 100 contexts, which take under a third of the reserve.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
output=$(MALLOC_ARENA_MAX=1 timeout -k 3 40 "$orrery" run --machines 2 -- "$work/ranks" 2>&1 < /dev/null)
causes=$(sed -n 's/^the receives gave: //p' <<< "$output")
[ "$causes" ] || cannot "$output"
[ "$causes" = "success success" ] || broken "a named receive and a wildcard, whose messages had come 2 s before, gave: $causes"
held "both messages were received"
