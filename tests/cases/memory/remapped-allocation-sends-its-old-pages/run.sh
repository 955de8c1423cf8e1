#!/bin/bash
# Bug: A program maps a file over an Allocation (MAP_FIXED) before any post, and sends that buffer. Send and receive succeed, and the
#   receiver holds the old pages' bytes. Ordinary memory is right. The use is unusual, but no document excludes it.
# Promise: docs/memory.md, When memory is freed or remapped: "Every copy looks its pages up anew, so an old page can't be sent or written"
#   (M9). docs/api.md: "Any memory works for everything". docs/contract.md 1.
# Cause: The agent takes any address in the arena's range for its own mapping of the arena's file (src/ipc/rank_memory.hpp:46).
#   The library's check of the buffer (MemoryMap::ask) looks at the rights only.
# Fix: The same query gives the mapping's inode: refuse, or treat as ordinary memory, a part of the arena's range that is no longer the arena.
. "$(dirname "$0")/../../lib.sh"
native remap.cpp
timeout -k 5 25 "$orrery" run --machines 1 --ranks-per-machine 2 -- "$work/remap" ${CONTROL:+control} < /dev/null 2>&1 | tee "$work/out"
grep -q "old pages" "$work/out" && broken "the receive succeeded with bytes that were not in the sender's buffer"
grep -q "was refused" "$work/out" && [ -z "${CONTROL:-}" ] && held "the send failed with bad_buffer"
grep -q "new pages" "$work/out" || cannot "the job did not finish"
held "the receive got the new pages"
