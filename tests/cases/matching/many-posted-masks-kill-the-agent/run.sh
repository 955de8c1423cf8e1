#!/bin/bash
# Bug: A rank posts 80,000 receives that all have different tag masks, and another sends their empty messages. The receiver's agent stands still for
#   seconds, so its ranks kill it, and the sender gets peer_unreachable. All settings are the defaults. Few programs have so many masks:
#   5,000 took 0.15 s in all.
# Promise: api.md: "A receive names a rank or any_source, and a tag with the bits to ignore", with no limit on masks. contract.md 5.
# Cause: src/core/match/posted_queue.cpp:16-26. Each arrival costs one lookup for every shape that is posted. The agent reads up to 128 KB, or 3,276
#   envelopes, from one machine in a round (src/agent/network.cpp:7), and has no pulse meanwhile.
# Fix: Bound a round by its time or its lookups, as for ninth-tag-mask-kills-the-agent. Not tried.
# Control: `run.sh CHECKOUT control` gives all receives one mask, and passes.
. "$(dirname "$0")/../../lib.sh"
native shapes.cpp
timeout 100 "$orrery" run --machines 2 --on-failure continue -- "$work/shapes" "${2:-}" > "$work/out" 2>&1
status=$?
cat "$work/out"
((status != 124)) || broken "80,000 messages had not arrived after 100 s"
grep -q '^FAILED' "$work/out" && broken "$(grep -c '^FAILED' "$work/out") of 2 ranks failed with no fault"
grep -q '^took' "$work/out" || cannot "the job did not run to its end"
held "80,000 messages took $(sed -n 's/^took //p' "$work/out") ms"
