#!/usr/bin/env bash
# Bug: A rank has spent its reserve. Its barrier then doesn't return, where it should fail with `system`.
# Found by: the independent test of the last fixes to matching without memory, by a model.
# Promise: docs/limits.md: "A call that finds no memory fails with `system`."
# Cause: A collective's steps are not refused. Their completions and messages lay behind arrivals that the rank had no memory to read.
. "$(dirname "$0")/../../lib.sh"
native ../starved-rank-hangs-in-dropping-a-send/ranks.cpp
output=$(MALLOC_ARENA_MAX=1 timeout -k 3 9 "$orrery" run --machines 2 -- "$work/ranks" barrier 2>&1 < /dev/null)
[[ $output == *calling* ]] || cannot "$output"
[[ $output == *returned* ]] || broken "the barrier had not returned after 6 s"
held "the barrier returned"
