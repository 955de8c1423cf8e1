#!/bin/bash
# Bug: A rank receives a block into memory of which one page takes 12 s to come in, as a file-backed one may. After a second its whole machine
#   stops. The other ranks kill the agent at 3.5 s, but it can't die, so their operations neither finish nor fail until that page has come:
#   a bystander's 8 bytes hang for 11 s, and then fail with `agent_lost`. No successor can start meanwhile. It needs root, for userfaultfd.
# Promise: architecture.md: "Nothing depends on a courier. If it is busy, or hasn't answered in 8 ms, the worker empties the pipe and stages the
#   bytes". contract.md 4: an error "within 5 seconds. It never hangs", and "Bad input from one rank or peer fails that party only".
#   api.md: "Any memory works for everything".
# Cause: The courier's read holds the pipe's lock during the page fault. After 8 ms the worker calls vmsplice on that pipe
#   (src/ipc/courier_line.cpp:171), and waits for the lock where no signal reaches it. After 1 s Puller::tick
#   (src/core/transfer/puller.cpp:89) reconnects, and Lane::close (src/agent/bulk/lane.cpp:87) makes the control thread wait for that worker.
#   The keepers fail nothing until the agent has exited (src/rank/session/watchdog.cpp:61). With ORRERY_COURIERS=off the worker is held in
#   process_vm_writev instead: the agent is killed just the same, but the bystanders hear of it at 3.5 s.
# Fix: Lane::close must not wait. Let it shut the socket, and end the lane's slices when the turn does, so that a slow page holds up one worker
#   and its own rank only. Not tried. slow-page-of-one-rank-kills-the-agent is the like for small copies, which need another cure.
# Control: `run.sh CHECKOUT control` has the page come at once, and passes.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
delay=12
[ "${2:-}" = control ] && delay=0
# --poll gives the eight couriers of a pinned job, without pinning.
timeout -k 2 60 "$orrery" run --poll --machines 2 --ranks-per-machine 2 --on-failure continue -- "$work/case" $delay > "$work/out" 2>&1
cat "$work/out"
grep -q 'no userfaultfd' "$work/out" && lacks "userfaultfd"
grep -q FAILED "$work/out" && broken "beside another rank's slow page, $(grep FAILED "$work/out" | sort | head -1)"
worst=$(sed -n 's/.*worst round trip took \([0-9]*\) ms/\1/p' "$work/out")
[ -n "$worst" ] || cannot "the job did not run to its end"
((worst > 1000)) && broken "beside another rank's slow page, 8 bytes between bystanders took $worst ms"
held "the bystanders' worst round trip took $worst ms"
