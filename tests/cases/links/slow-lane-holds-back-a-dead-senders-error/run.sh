#!/usr/bin/env bash
# Bug: A rank is killed in the middle of a block, on a sound link of 1 Mbit/s with a short queue. The receive fails only after 8 s or more.
#   With SIGNAL=19 the rank is stopped instead.
# Promise: docs/contract.md 4: "Any operation involving a crashed or cut-off peer completes with an error within 5 seconds." (B12, C18)
# Cause: An aborted transfer waits for its slices that are on the lanes (Puller::review). Detector::evict_failed ends that wait after 4.4 s only if
#   Machine::answers_are_held_up, which looks at the lease and the control stream, and not at the lanes. With CONTROL=1 the link has 10 Mbit/s.
. "$(dirname "$0")/../../lib.sh"
native block.cpp
hosts 2
export STAGE=$work
await() { timeout ${2:-30} sh -c "until [ -e '$work/$1' ]; do sleep 0.02; done" || { cat "$work/log"; cannot "the job never reached '$1'"; }; }
for m in 0 1; do
  # Packets as on a wire, since the shaper's queue is too short for larger ones.
  ip -n "$net-$m" link set eth0 gso_max_segs 1
  on $m timeout 100 "$orrery" run --pmix off --machines 2 --machine-index $m --meet "$(address 0):7000" --on-failure continue \
    -- "$work/block" "${SIGNAL:-9}" >> "$work/log" 2>&1 < /dev/null &
done
await ready
rate=${RATE:-1mbit}
[ -z "${CONTROL:-}" ] || rate=10mbit
on hub tc qdisc add dev port1 root tbf rate $rate burst 4kb latency 20ms || lacks "traffic control"
touch "$work/shaped"
await done 70
verdict=$(grep -m1 -E "^(held|broken|cannot): " "$work/log") || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
