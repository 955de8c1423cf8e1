#!/usr/bin/env bash
# Bug: A rank has spent its reserve, and its agent has more for it than their ring holds. None of its earlier requests ends, nor does a drop.
# Found by: the developer, while fixing starved-rank-hangs-in-dropping-an-earlier-send.
# Promise: docs/contract.md 4: nothing hangs. docs/memory.md: "A message that has been acknowledged is not lost for want of memory."
# Cause: The completions were still with the agent, behind arrivals that the rank had no memory to read.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
for machines in 1 2; do
  said=$(MALLOC_ARENA_MAX=1 timeout -k 3 40 "$orrery" run --machines $machines --ranks-per-machine $((2 / machines)) -- "$work/ranks" 2>&1 < /dev/null) ||
    broken "with --machines $machines: $(tail -n 3 <<< "$said" | paste -sd' ')"
done
held "every request ended, and no message was lost"
