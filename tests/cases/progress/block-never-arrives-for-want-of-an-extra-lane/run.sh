#!/bin/bash
# Bug: An agent has a few descriptors left, enough for four lanes where one would do, but not for all eight. A block of 64 MB to a live machine,
#   which takes 0.1 s, has then neither arrived nor failed after 20 s. With none left, the send failed after 30 s, with
#   `peer_unreachable`. Lanes are never closed while idle, so a job can get there by itself if its hard limit is below 17 for each machine, and
#   so does a rank that opens 31 further endpoints under `ulimit -n 1024`. The case lowers the agent's limit instead, to be exact.
# Promise: contract.md 5: "Between live, connected peers, a posted transfer finishes within twice its wire time plus 50 ms". wire.md has
#   "up to eight" lanes, and src/agent/bulk/bulk_lanes.hpp "No slice is left to a lane that isn't open yet". `orrery doctor` only warns of the limit.
# Cause: src/agent/network.cpp:178. A dial of a further lane that fails on the spot counts as a broken connection, so the control connection
#   and all the working lanes are closed. The slices are asked for again, call for the same further lanes, and so on without end.
# Fix: Forget a further lane that can't be dialled, and break the connection only if no lane is open or opening. Not counting a lane's failed
#   dial as a break was tried, and makes this case pass.
# Control: `run.sh CHECKOUT control` leaves 10 descriptors, and passes.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
left=4
[ "${2:-}" = control ] && left=10
# --poll gives the eight lanes of a pinned job, without pinning.
timeout -k 2 60 "$orrery" run --machines 2 --poll -- "$work/case" $left > "$work/out" 2>&1
cat "$work/out"
took=$(sed -n 's/^after \([0-9]*\) ms.*/\1/p' "$work/out")
[ -n "$took" ] || cannot "the job did not run to its end"
grep -q arrived "$work/out" && ((took < 3000)) && held "the block took $took ms, with $left descriptors left"
broken "with $left descriptors left, $(grep '^after' "$work/out")"
