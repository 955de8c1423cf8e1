#!/bin/bash
# Bug: Under a network profile, an agent accepts a lane with its last descriptor, so the lane's timer gets none. The lane never wakes from
#   its first rest, and a block of 16 MB, which takes 0.14 s, does not arrive.
# Promise: docs/contract.md 5: "Between live, connected peers, a posted transfer finishes within twice its wire time plus 50 ms".
# Cause: Nobody checked whether timerfd_create had succeeded (src/agent/alarm.hpp). With CONTROL=1 there are descriptors enough.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
left=1
[ -z "${CONTROL:-}" ] || left=20
timeout -k 2 40 "$orrery" run --machines 2 --network ethernet-1 -- "$work/case" $left > "$work/out" 2>&1
cat "$work/out"
outcome=$(grep -m1 '^after' "$work/out") || cannot "the job did not run to its end"
[[ $outcome == *arrived ]] && held "$outcome"
broken "$outcome"
