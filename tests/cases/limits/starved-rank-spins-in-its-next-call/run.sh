#!/usr/bin/env bash
# Bug: A rank has spent its reserve, and a record waits in its agent's ring. Its next wait with a timeout, or its `leave`, never returns. It spins under the session's
#   lock, so a program with one thread never gets to free memory or to exit, and its peers wait for it.
# Found by: the independent test of the fixes to matching, by a model.
# Kind: hang
# Takes: an empty heap, and enough arrivals to spend the reserve
# Promise: orrery.hpp: `wait` "fails with `timed_out`" if there is no outcome yet. docs/memory.md, "When the heap is empty": such a rank leaves its records with the agent
#   "until there is memory again or it stops receiving", and a new receive fails with `system` unless its message is there.
# Cause: src/rank/session/report_reader.cpp, `ReportReader::publish_position` ignores `is_starved_`, so `has_reports` stays true. The loop of
#   `ProgressEngine::take_reports` ends only if that is false or the ring advances. Posts of receives and short sends drain through the same loop.
# Fix: Let `publish_position` point to `never` while the reader starves. Not tried.
# Seen: 5 of 5 runs, and the control in 0 of 1.
# With CONTROL=1 there are 100 contexts, which the reserve holds. CALLS=leave tries only the leave.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
for call in ${CALLS:-wait leave}; do
  output=$(MALLOC_ARENA_MAX=1 timeout -k 3 40 "$orrery" run --machines 2 -- "$work/ranks" "$call" 2>&1 < /dev/null)
  ! grep -qx stuck <<< "$output" || broken "the $call of a rank without memory had not returned after 6 s"
  grep -qx returned <<< "$output" || cannot "$output"
done
held "the calls of a rank without memory returned"
