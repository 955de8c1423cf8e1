#!/bin/bash
# Bug: With ORRERY_CROSS_MEMORY=off, a peer reads a page of a rank that userfaultfd is slow to fill, and the rank's agent dies. The read fails, and the
#   rank withdraws the region and leaves. The destructor of its Job then waits for that page, for any time.
# Promise: docs/memory.md: where process_vm_readv is denied, everything works. (M10)
# Cause: Pager::~Pager joins a thread that is still in the fault. CONTROL=1 leaves the setting out.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
[ -n "${CONTROL:-}" ] || export ORRERY_CROSS_MEMORY=off
timeout 40 "$orrery" run --pmix off --machines 2 --on-failure continue -- "$work/case" > "$work/log" 2>&1 < /dev/null
cat "$work/log"
grep -qx left "$work/log" || cannot "the rank did not leave"
grep -qx destroyed "$work/log" || broken "the Job's destructor waited for the page"
grep -qx 'no pager' "$work/log" || broken "the pager did not end cleanly once the page had come"
held "the Job's destructor did not wait for the page, and the pager ended after it"
