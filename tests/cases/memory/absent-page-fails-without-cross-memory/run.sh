#!/bin/bash
# Bug: Where the agent may not use process_vm_readv, as with ORRERY_CROSS_MEMORY=off, a sound page that userfaultfd has yet to fill gives `bad_buffer`
#   to reads, atomics and receives of over 8 KB.
# Promise: docs/api.md: "Any memory works for everything." docs/memory.md: where that call is denied, everything works. (A19, M10)
# Cause: A fault through /proc/PID/mem may not wait for userfaultfd, and RankMemory::read and write take its EIO for a bad buffer. CONTROL=1 leaves the setting out.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
[ -n "${CONTROL:-}" ] || export ORRERY_CROSS_MEMORY=off
timeout 30 "$orrery" run --pmix off --machines 2 -- "$work/case" > "$work/log" 2>&1 < /dev/null
cat "$work/log"
[ "$(grep -c '^ok\|^failed' "$work/log")" = 4 ] || cannot "the job did not finish"
failed=$(grep -c ^failed "$work/log") && broken "$failed of 4 operations on sound memory failed"
held "all 4 operations succeeded"
