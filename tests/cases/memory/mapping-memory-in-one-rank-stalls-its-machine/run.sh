#!/bin/bash
# Bug: A rank that is receiving halos maps 3 GB of ordinary memory with MAP_POPULATE, while a second thread of it allocates. Its whole machine
#   stands still meanwhile: 8 bytes between two bystanders take over a second. With 11 GB the other ranks killed the agent for its silence, and
#   the job ended. A munmap of 6 GB beside such a thread gave 865 ms. With no second thread, a fork of 6 GB gave 113 ms and an mprotect 167 ms.
# Promise: contract.md 5: a transfer between live peers finishes within twice its wire time plus 50 ms, "even if the peer is busy computing".
#   And 4: "A rank that computes for minutes without a call is alive". journal/reaching-a-ranks-memory.md: "every access is one call that
#   returns, whatever the rank is doing".
# Cause: The control thread itself calls process_vm_writev and process_vm_readv (src/agent/reporter.cpp:36 and 163, src/agent/agent.hpp:69 and
#   72). They wait for the rank's mmap lock, which fork and mprotect hold for writing, and for which any allocation queues a writer behind a
#   long populate or munmap. Meanwhile the agent serves nobody and shows no pulse.
# Fix: The control thread must not reach into ordinary memory itself, or another thread must take over its loop and pulse when it is held up.
#   Not tried. The cases slow-page-of-one-rank-kills-the-agent and agent-frees-a-dead-ranks-heap stop in the same calls, for other reasons.
# Control: The same job with memset in place of MAP_POPULATE, which is run first.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
job() { timeout -k 2 40 "$orrery" run --machines 2 --ranks-per-machine 2 --on-failure continue -- "$work/case" $1 2>&1 | tee "$work/$1" | sed "s/^/$1: /"; }
worst() { sed -n 's/.*worst round trip took \([0-9]*\) ms/\1/p' "$work/$1"; }

job touch
[ -n "$(worst touch)" ] && (($(worst touch) < 100)) || cannot "the control failed or was late, so the host is too busy"
job populate
grep -q FAILED "$work/populate" && broken "bystanders failed while another rank mapped 3 GB"
[ -n "$(worst populate)" ] || cannot "the job did not run to its end"
(($(worst populate) > 150)) && broken "8 bytes between bystanders took $(worst populate) ms while another rank mapped 3 GB"
held "the bystanders' worst round trip took $(worst populate) ms"
