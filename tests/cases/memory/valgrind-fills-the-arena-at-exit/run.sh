#!/bin/bash
# Bug: A rank under valgrind spins at its exit, and takes gigabytes of memory, until the machine has none left.
# Promise: src/rank/memory/arena.hpp: whatever the allocator has not handed out takes no memory.
# Cause: The search for leaks reads every page that may be read, and reading a hole in the arena allocates it (src/rank/memory/arena.cpp).
# The arena is small here, so that the bug costs 1 GB at most.
. "$(dirname "$0")/../../lib.sh"
command -v valgrind > /dev/null || lacks "valgrind"
native pages.cpp
ORRERY_ALLOCATOR_BYTES=1G timeout -k 2 120 "$orrery" run --machines 1 --ranks-per-machine 1 \
  -- valgrind --vgdb=no --leak-check=full "$work/pages" < /dev/null > "$work/said" 2>&1
status=$?
taken=$(sed -n 's/^the arena has \([0-9]*\) MB$/\1/p' "$work/said")
[ -n "$taken" ] || cannot "the job ended with $status: $(tail -1 "$work/said")"
((taken < 128)) || broken "the search for leaks made the arena take $taken MB"
((status == 0)) || broken "the job ended with $status"
grep -q 'Invalid\|unaddressable' "$work/said" && broken "valgrind objects: $(grep -m1 'Invalid\|unaddressable' "$work/said")"
held "the arena has $taken MB after a search for leaks"
