#!/usr/bin/env bash
# Bug: A rank that calls mlockall, before or after it joins, makes the whole of the allocator's address space resident and locked. That is 64 GB for
#   each process by default, though it has allocated nothing. This case ends it at 1 GB, and gives it only 4 GB in case that fails.
# Promise: docs/memory.md: what Orrery keeps is bounded by its budgets (M11), and ORRERY_ALLOCATOR_BYTES is "address space that each process reserves".
#   The README advises: "Keep buffers and regions in memory that is resident."
# Cause: create_arena (src/rank/memory/arena.cpp) mapped all of its file for reading and writing at once, and mlockall populates every such mapping.
# Control: CONTROL=1 locks nothing. The case needs root, or no limit on locked memory.
. "$(dirname "$0")/../../lib.sh"
native case.c
export ORRERY_ALLOCATOR_BYTES=${ORRERY_ALLOCATOR_BYTES:-4G}
most=0
for when in before after; do
  [ -z "${CONTROL:-}" ] || when=never
  megabytes=$(timeout 60 "$orrery" run --pmix off -- "$work/case" $when 2> /dev/null < /dev/null | sed -n 's/^resident //p' | head -1)
  [ -n "$megabytes" ] || cannot "the rank could not lock its memory $when its join"
  echo "locked $when the join: $megabytes MB"
  ((megabytes < most)) || most=$megabytes
done
((most < 512)) || broken "a rank that had allocated nothing held $most MB"
held "a rank that had allocated nothing held $most MB"
