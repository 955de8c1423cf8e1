#!/bin/bash
# Bug: A program's main thread ends with pthread_exit, and its other threads go on, as POSIX provides for. At its next transfer of ordinary
#   memory the rank is declared dead: its own calls fail with `agent_lost`, and its peers get `peer_died`, although no process has ended.
# Promise: docs/api.md, "Every call is thread-safe" and "Any memory works for everything". types.hpp: `peer_died` means "The peer's
#   process ended", and `agent_lost` "This machine's agent died, or was ended for its silence".
# Cause: The agent names the rank by its process id in process_vm_readv and process_vm_writev (src/ipc/rank_memory.cpp:71).
#   That is the main thread's id, for which the kernel answers ESRCH once that thread has ended. The guard page fails too, so the rank
#   counts as gone (rank_memory.hpp:50). The descriptor for /proc/self/mem, which would still work, was closed at rank_memory.cpp:27.
# Fix: Keep that descriptor and fall back on it after ESRCH. That was tried, and the case then passes. The controls are the same program with
#   a main thread that waits, and with ORRERY_CROSS_MEMORY=off, which uses the descriptor.
. "$(dirname "$0")/../../lib.sh"
native leader.cpp
job() { timeout 30 "$orrery" run --machines 2 --ranks-per-machine 1 -- "$work/leader" "$1" 2>&1; }
[ "$(job control | grep -c exchanged)" = 2 ] || cannot "the control did not exchange its messages"
echo "with ORRERY_CROSS_MEMORY=off, $(ORRERY_CROSS_MEMORY=off job exits | grep -c exchanged) of 2 ranks exchanged their messages"
job exits | tee "$work/out"
good=$(grep -c exchanged "$work/out")
[ "$good" = 2 ] || broken "$good of 2 live ranks exchanged their messages"
held "both ranks exchanged their messages"
