#!/bin/bash
# Bug: An ordinary user's rank calls prctl(PR_SET_DUMPABLE, 0) after it has joined, as programs and libraries that hold keys do. At its next large transfer of
#   ordinary memory it is declared dead: its own calls fail with `agent_lost`, and its peers get `peer_died`, although no process has ended.
# Promise: docs/api.md: "Any memory works for everything". types.hpp: `peer_died` means "The peer's process ended". docs/memory.md, "Where
#   `process_vm_readv` is denied": the agent "uses the rank's own descriptor for `/proc/self/mem`".
# Cause: The kernel now refuses process_vm_readv and process_vm_writev. The guard page fails too, so the rank counts as gone
#   (src/ipc/rank_memory.hpp:50). The descriptor, which would still work, was closed at src/ipc/rank_memory.cpp:27.
# Fix: Keep that descriptor, and fall back on it after EPERM. It is the fix of live-rank-dies-when-its-main-thread-exits with one more error number. Not tried,
#   but the run with ORRERY_CROSS_MEMORY=off shows that the descriptor works. With CONTROL=1 there is no prctl, and the case passes.
. "$(dirname "$0")/../../lib.sh"
((EUID != 0)) || needs_another_user
native private.cpp
chmod 755 "$work"
user=()
[ "$(id -u)" = 0 ] && user=(setpriv --reuid 65534 --regid 65534 --clear-groups)
"${user[@]}" "$orrery" run --help > /dev/null || cannot "an ordinary user can't run $orrery"
job() { "${user[@]}" timeout 30 "$orrery" run --machines 2 -- "$work/private" 2>&1 < /dev/null; }
echo "with ORRERY_CROSS_MEMORY=off, $(ORRERY_CROSS_MEMORY=off job | grep -c exchanged) of 2 ranks exchanged their messages"
job | tee "$work/out"
grep -q "^rank" "$work/out" || cannot "the job did not run"
good=$(grep -c exchanged "$work/out")
((good == 2)) || broken "$good of 2 live ranks exchanged their messages"
held "both ranks exchanged their messages"
