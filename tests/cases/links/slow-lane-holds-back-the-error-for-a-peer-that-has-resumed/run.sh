#!/usr/bin/env bash
# Bug: A rank is stopped for 3.9 s in the middle of a block, on a sound link of 1 Mbit/s. Its peer's transfer fails with peer_stopped, but only after 10 s or more.
#   VICTIM=1 stops the receiver instead of the sender.
# Promise: docs/contract.md 4: "A lasting silence causes errors by 5 s".
# Cause: The failed transfer waits for its slices on the lanes. Detector::stop_waiting_for_answers ends that wait at 4.4 s, but not for a member that has
#   resumed by then. With CONTROL=1 the stop lasts 6 s.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
[ -n "${CONTROL:-}" ] && stop=6000 || stop=3900
hosts 2
export STAGE=$work
await() { timeout ${2:-30} sh -c "until [ -e '$work/$1' ]; do sleep 0.02; done" || { cat "$work/log"; cannot "the job never reached '$1'"; }; }
for m in 0 1; do
  # Packets as on a wire, since the shaper's queue is too short for larger ones.
  ip -n "$net-$m" link set eth0 gso_max_segs 1
  on $m timeout 100 "$orrery" run --pmix off --machines 2 --machine-index $m --meet "$(address 0):7000" --on-failure continue \
    -- "$work/case" "${VICTIM:-0}" $stop >> "$work/log" 2>&1 < /dev/null &
done
await ready
rate=${RATE:-1mbit}
on hub tc qdisc add dev port1 root tbf rate $rate burst 4kb latency 20ms || lacks "traffic control"
touch "$work/shaped"
await done 70
verdict=$(grep -m1 -E "^(held|broken|cannot): " "$work/log") || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
