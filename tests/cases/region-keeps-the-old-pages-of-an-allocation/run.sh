#!/bin/bash
# Bug: A program maps new pages over an Allocation that it has exposed. Reads through the key still give the old pages.
# Promise: docs/memory.md: "Map new pages under an exposed region: reads and writes reach the new pages, under the same key."
# Cause: The agent has its own mapping of the allocator's memory. With CONTROL=1 the memory is ordinary.
. "$(dirname "$0")/../lib.sh"
native case.cpp
outcome=$(timeout 25 "$orrery" run --machines 2 -- "$work/case" ${CONTROL:+control} < /dev/null) || cannot "the job failed"
[ "$outcome" = sound ] || broken "the read succeeded with the old pages"
held "the read gave the new pages, or failed"
