#!/usr/bin/env bash
# Bug: A rank has spent its reserve during a shortage in which it made no call. It then has all the memory that it wants, but its next receive fails with `system`.
# Found by: the independent test of the fixes to matching, by a model.
# Kind: false error
# Takes: an empty heap for a while, and enough arrivals to spend the reserve
# Promise: docs/memory.md, "When the heap is empty": the state lasts "until there is memory again", and the heap refills the reserve.
# Cause: src/rank/session/report_reader.hpp, `ReportReader::has_memory_for` goes by `is_starved_`. Only `review_memory` clears that, at the watchdog's tick or after a
#   command, and a refused receive is no command.
# Fix: Review the memory before a receive is refused. Not tried.
# Seen: 9 of 9 runs, and the control in 0 of 1.
# With CONTROL=1 there are 100 contexts, which the reserve holds.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
output=$(MALLOC_ARENA_MAX=1 timeout -k 3 40 "$orrery" run --machines 2 -- "$work/ranks" 2>&1 < /dev/null)
cause=$(sed -n 's/^the receive gave: //p' <<< "$output")
[ "$cause" ] || cannot "$output"
[ "$cause" = success ] || broken "a receive that was posted after the shortage failed with $cause"
held "a receive that was posted after the shortage succeeded"
