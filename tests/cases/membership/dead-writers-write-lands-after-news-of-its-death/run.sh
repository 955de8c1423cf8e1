#!/usr/bin/env bash
# Bug: On a sound but slow link, a rank with writes outstanding is killed. Its target gets the event `lost` (peer_died), gives it up and
#   repairs the region. The dead rank's writes go on landing for many seconds, and reads return them instead of the repair.
# Promise: 3, a read is as new as the target's last write. And the rule of docs/limits.md that a target hears of a writer's end only after its last store.
# Cause: The death is told by an eviction at 4.4 s, which passes the control stream. Server::perform never asks whether an access's source is lost,
#   and only a stop makes frames void. With CONTROL=1 there are so few writes that the news comes in the stream.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
[ -n "${CONTROL:-}" ] && count=3 || count=${COUNT:-20}
hosts 2
export STAGE=$work
await() { timeout 30 sh -c "until [ -e '$work/$1' ]; do sleep 0.02; done" || { cat "$work/log"; cannot "the job never reached '$1'"; }; }
on hub tc qdisc add dev port1 root tbf rate ${RATE:-100kbit} burst 4kb latency 100ms || lacks "traffic control"
for m in 0 1; do
  # Packets as on a wire, since the shaper's queue is too short for larger ones.
  ip -n "$net-$m" link set eth0 gso_max_segs 1
  on $m timeout 80 "$orrery" run --pmix off --machines 2 --machine-index $m --meet "$(address 0):7000" --on-failure continue \
    -- "$work/case" $count "${SIZE:-8000}" "${AFTER:-100}" >> "$work/log" 2>&1 < /dev/null &
done
await ready
touch "$work/shaped"
wait
verdict=$(grep -m1 -E "^(held|broken|cannot): " "$work/log") || { cat "$work/log"; cannot "the program gave no verdict"; }
${verdict%%:*} "${verdict#*: }"
