#!/usr/bin/env bash
# Bug: On a sound link of 1 Mbit/s, with no fault, messages of 8 B wait for over 10 s behind writes of 60 KB.
# Promise: 5, and contract.md 2: a halo never waits for the bytes of an earlier block.
# Cause: Read from the code. Such a write fills the least window alone, and takes over 100 ms. So Pacer::has_rested takes the gap between two for a rest,
#   and note_round_trip believes a probe that has waited in the link's queue. The fresh window is then 2 MB. With CONTROL=1 the writes are of 20 KB.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
[ -n "${CONTROL:-}" ] && size=20000 || size=${SIZE:-60000}
hosts 2
export STAGE=$work
[ -z "${BUSY:-}" ] || for _ in $(seq 12); do timeout 5 sh -c "while :; do :; done" & done
on hub tc qdisc add dev port1 root tbf rate ${RATE:-1mbit} burst 4kb latency 100ms || lacks "traffic control"
for m in 0 1; do
  # Packets as on a wire, since the shaper's queue is too short for larger ones.
  ip -n "$net-$m" link set eth0 gso_max_segs 1
  on $m timeout 80 "$orrery" run --pmix off --machines 2 --machine-index $m --meet "$(address 0):7000" --on-failure continue \
    -- "$work/case" $size ${BUSY:+cold} >> "$work/log" 2>&1 < /dev/null &
done
wait
verdict=$(grep -m1 -E "^(held|broken|cannot): " "$work/log") || { cat "$work/log"; cannot "the program gave no verdict"; }
${verdict%%:*} "${verdict#*: }"
