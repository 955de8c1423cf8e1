#!/bin/bash
# Bug: A rank crashes while its agent is copying to or from its ordinary memory. The agent's control thread is then left to free the dead
#   rank's whole address space, and serves nobody meanwhile. That takes 0.17 s for each GB, so bystanders' 8 bytes take 350 ms after the
#   crash of a rank of 2 GB. At that rate a rank of about 20 GB silences the agent for 3.5 s, so that the other ranks kill it and the whole
#   machine is lost (worked out, not run). It showed in 35 of 36 crashes here. With plain reads of 16 or 64 KB from touched memory, and the
#   whole job on one or two cores, it showed in 7 of 106. journal/freeing-a-ranks-memory.md has this as "A suspect that was cleared".
# Promise: contract.md 4: "Peers that were not involved carry on throughout". And promise 5, which holds "while machines crash": a transfer
#   between live peers finishes within twice its wire time plus 50 ms.
# Cause: process_vm_readv and process_vm_writev (src/ipc/rank_memory.cpp:71 and 96) hold a reference to the rank's address space.
#   If the rank's last thread ends during the call, the call drops the last reference, and the kernel tears it all down before it returns. The
#   control thread makes such calls for small reads, writes and payloads (src/agent/agent.hpp:69 and 72, src/agent/reporter.cpp:36 and 163).
# Fix: Either the control thread makes no such call, or something else holds the address space until the session has ended, such as a small
#   process that the rank clones with CLONE_VM and that exits when the agent closes its socket. Neither was tried.
# Control: `run.sh CHECKOUT control` has the same crash with no write under way, and passes.
. "$(dirname "$0")/../../lib.sh"
grep -qsE '\[(always|madvise)\]' /sys/kernel/mm/transparent_hugepage/enabled || lacks "huge pages, without which the race is too rare"
native case.cpp
mode=writes
[ "${2:-}" = control ] && mode=quiet
late=0
for trial in 1 2 3 4 5 6 7 8; do
  timeout -k 2 12 "$orrery" run --machines 2 --ranks-per-machine 2 --on-failure continue -- "$work/case" $mode > "$work/out" 2>&1
  grep bystander "$work/out" || cannot "the job did not run to its end: $(cat "$work/out")"
  grep -q FAILED "$work/out" && broken "a bystander failed after the crash of another rank"
  read -r took ran <<< "$(grep -o '[0-9]* ms' "$work/out" | cut -d' ' -f1 | xargs)"
  ((took > 70 && ran > 50)) && ((++late == 2)) && broken "after 2 of $trial crashes, the agent kept bystanders waiting, the last time for $took ms"
done
held "the agent kept bystanders waiting after $late of 8 crashes"
