#!/bin/bash
# Bug: An agent is stopped between its look at a rank's death mark and its call of process_vm_writev. The rank dies, and its id passes to a
#   process of the same user that has writable memory at the random address of the rank's guard page. The write lands there.
# Promise: docs/contract.md 3: "After any completion ... nothing reads or writes that buffer again, even when a paused agent wakes up."
# Cause: Linux writes to another process only by its id. The case holds the agent's own code at that point, in a namespace where it can
#   choose ids. The control is the path of ORRERY_CROSS_MEMORY=off.
. "$(dirname "$0")/../../lib.sh"
unshare --pid --fork --mount-proc sh -c 'echo 100 > /proc/sys/kernel/ns_last_pid' || lacks "PID namespaces in which ids can be chosen"
g++ -std=c++20 -DFMT_HEADER_ONLY=1 -I"$checkout"/{src,include} "$here/case.cpp" -Wl,--wrap=process_vm_writev,--wrap=pwrite \
  "$build"/src/{ipc/liborrery_ipc,wire/liborrery_wire,base/liborrery_base}.a $(pkg-config --libs libsodium) \
  -o "$work/case" || cannot "case.cpp does not compile"
verdict=$(timeout 30 unshare --pid --fork --kill-child --mount-proc "$work/case" ${CONTROL:+control}) || cannot "the program failed"
${verdict%%:*} "${verdict#*: }"
