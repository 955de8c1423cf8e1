#!/bin/bash
# Bug: Where process_vm_writev is denied, or with ORRERY_CROSS_MEMORY=off, a receive whose buffer runs on into read-only or inaccessible pages after its
#   first 8 KB succeeds, and overwrites them. So a guard page doesn't stop a receive whose length is wrong.
# Promise: docs/api.md: "A bad buffer gives `bad_buffer`, with one exception", which is another one. types.hpp: `bad_buffer` if the buffer "is not mapped with
#   the rights needed". docs/memory.md admits this for read-only memory, and docs/limits.md doesn't list it.
# Cause: The library checks only 8 KB (src/rank/api/operations.cpp:27-30), and a write to /proc/PID/mem ignores the protection of private pages
#   (src/ipc/rank_memory.cpp:52).
# Fix: Have the agent say at attachment that it uses the descriptor, and then check the whole buffer of a receive or read with rank::is_usable, as collectives
#   do. Not tried. With CONTROL=1 the agent uses process_vm_writev, and the case passes.
. "$(dirname "$0")/../../lib.sh"
native protected.cpp
[ -n "${CONTROL:-}" ] || export ORRERY_CROSS_MEMORY=off
timeout 60 "$orrery" run --machines 2 -- "$work/protected" > "$work/log" 2>&1 < /dev/null || cannot "the job failed: $(cat "$work/log")"
cat "$work/log"
written=$(grep -c ^WRITTEN "$work/log")
((written == 0)) || broken "$written of 6 receives wrote into protected memory"
held "all 6 receives gave an error, and changed no protected byte"
