#!/bin/bash
# Bug: The kernel has read the start of a write's list of pieces, which says that the rank lives, and then waits for the page with the rest,
#   as after swapping. The rank dies, and its id passes to a process that has writable memory at the address of its guard. The write lands there.
# Found by: the developer, a model, while staging what write-reaches-a-process-with-a-reused-id had left.
# Promise: docs/contract.md 3: "After any completion ... nothing reads or writes that buffer again, even when a paused agent wakes up."
# Cause: The list lay across two pages of the channel. The case runs the agent's own code, in a namespace where it can choose ids, and evicts
#   the page in which the list ends. In the control it evicts nothing, and the rank dies just before the call.
. "$(dirname "$0")/../../lib.sh"
unshare --pid --fork --mount-proc sh -c 'echo 100 > /proc/sys/kernel/ns_last_pid' || lacks "PID namespaces in which ids can be chosen"
g++ -std=c++20 -DFMT_HEADER_ONLY=1 -I"$checkout"/{src,include} "$here/case.cpp" -Wl,--wrap=process_vm_writev \
  "$build"/src/{ipc/liborrery_ipc,wire/liborrery_wire,base/liborrery_base}.a $(pkg-config --libs libsodium) \
  -o "$work/case" || cannot "case.cpp does not compile"
verdict=$(timeout 30 unshare --pid --fork --kill-child --mount-proc "$work/case" ${CONTROL:+control}) || cannot "the program failed"
${verdict%%:*} "${verdict#*: }"
