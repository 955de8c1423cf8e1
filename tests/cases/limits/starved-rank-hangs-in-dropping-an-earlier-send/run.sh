#!/usr/bin/env bash
# Bug: A rank has spent its reserve. Dropping a send that it posted before then doesn't return until it has memory again.
# Found by: the developer, while fixing starved-rank-hangs-in-dropping-a-send.
# Promise: docs/contract.md 4: nothing hangs.
# Cause: The drop waits for the agent's answer, which lies behind arrivals that the rank has no memory to read.
. "$(dirname "$0")/../../lib.sh"
native ../starved-rank-hangs-in-dropping-a-send/ranks.cpp
output=$(MALLOC_ARENA_MAX=1 timeout -k 3 9 "$orrery" run --machines 2 -- "$work/ranks" earlier 2>&1 < /dev/null)
[[ $output == *calling* ]] || cannot "$output"
[[ $output == *returned* ]] || broken "the drop had not returned after 6 s"
held "the drop returned"
