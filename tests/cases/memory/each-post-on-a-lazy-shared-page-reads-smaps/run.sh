#!/bin/bash
# Bug: A rank with its own SIGSEGV handler and 1 GB of other memory sends 64 B from pages of a shared mapping that its userfaultfd (user mode only) fills. Each post takes about 19 ms for each GB resident, and took 0.05 ms before.
# Found by: the independent test of the fix for pages past a file's end, by a model.
# Promise: docs/contract.md 5 (passed by every such message from about 3 GB); docs/api.md: the kernel's check "costs about a microsecond a message".
# Cause: may_have_other_source reads all of /proc/self/smaps, which walks every page table, for each such buffer, and remembers nothing. With CONTROL=1 the rank has no other memory.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
resident=1024
[ -z "${CONTROL:-}" ] || resident=0
timeout -k 3 45 "$orrery" run --pmix off --machines 2 -- "$work/case" $resident > "$work/log" 2>&1 < /dev/null
! grep -q 'no userfaultfd' "$work/log" || lacks userfaultfd
took=$(sed -n 's/^took //p' "$work/log")
[ -n "$took" ] || cannot "$(cat "$work/log")"
((took < 1500)) || broken "200 sends of 64 B took $took ms"
held "200 sends of 64 B took $took ms"
