#!/bin/bash
# Bug: A program makes a subgroup in a fresh context and drops it, again and again. The agent keeps about 670 B for each, for as long as the
#   endpoint lives, and walks all of them every 50 ms. After a million groups it has grown by 650 MB, and empty messages between two other ranks
#   of the job take 34 ms in the median and up to 150 ms, for good. At the cap on envelopes it also walks them for each envelope that goes back.
#   There 100,000 dropped groups froze it until its machine was given up, and 10,000 delayed other ranks by 240 ms.
# Promise: memory.md: "What Orrery keeps for you is bounded by settings". contract.md 5: a transfer finishes "within twice its wire time plus 50 ms",
#   and of the cap: "that rank's senders are held back, which never stops a lane, acknowledgements, reads or heartbeats".
# Cause: No command undoes `enroll`, and Inbox::tick (src/core/message/receiver.cpp:225-230) walks all contexts but forgets none that has members.
#   Admission::send_back (src/core/message/admission.cpp:39) walks them too.
# Fix: Have the library tell the agent when the last group of a context has gone. Count the posted receives by source for the whole endpoint, so
#   that send_back needs no walk, and sweep only a few contexts in each tick. Not tried.
# Control: `run.sh CHECKOUT 100` makes 100 groups, and passes.
. "$(dirname "$0")/../../lib.sh"
native contexts.cpp
groups=${2:-100000}
job() { timeout 50 "$orrery" run --machines 2 --ranks-per-machine 2 "$@" > "$work/out" 2>&1; status=$?; cat "$work/out"; }
job -- "$work/contexts" "$groups"
[ $status = 0 ] || cannot "the job without a flood failed"
grew=$(sed -n 's/^grew //p' "$work/out")
job --envelope-limit 1K -- "$work/contexts" "$groups" 20000
[ $status = 0 ] || broken "$groups dropped groups kept $grew MB, and at the cap on envelopes the job failed with no fault"
worst=$(($(sed -n 's/^median .* worst //p' "$work/out") / 1000))
[ "$grew" -lt 20 ] && [ "$worst" -lt 500 ] || broken "$groups dropped groups kept $grew MB, and at the cap an empty message took $worst ms"
held "$groups dropped groups kept $grew MB, and the slowest empty message took $worst ms"
