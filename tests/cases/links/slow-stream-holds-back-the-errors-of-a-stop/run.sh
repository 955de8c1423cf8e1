#!/usr/bin/env bash
# Bug: On a sound link of 1 Mbit/s, a rank has 200 writes or reads of 60 KB outstanding, and it or their target is stopped for some seconds. The last fails only after up to 20 s.
#   Without OPERATION, three forms are run in turn.
# Promise: docs/contract.md 4: "A lasting silence causes errors by 5 s".
# Cause: The failed operations waited for bytes and answers in the control stream. Only an eviction ended that wait, and neither a member that has resumed
#   nor a rank of the same machine is evicted. With CONTROL=1 the target is stopped for 6 s, so that it is evicted.
. "$(dirname "$0")/../../lib.sh"
if [ -z "${OPERATION:-}${CONTROL:-}" ]; then
  OPERATION=write VICTIM=0 "$0" "$checkout" && OPERATION=write VICTIM=1 "$0" "$checkout" && OPERATION=read VICTIM=1 STOP=6000 "$0" "$checkout"
  exit
fi
native case.cpp
[ -n "${CONTROL:-}" ] && stop=6000 || stop=${STOP:-3900}
hosts 2
export STAGE=$work
await() { timeout ${2:-30} sh -c "until [ -e '$work/$1' ]; do sleep 0.02; done" || { cat "$work/log"; cannot "the job never reached '$1'"; }; }
shape() { on hub tc qdisc add dev port1 root tbf rate ${RATE:-1mbit} burst 4kb latency ${QUEUE:-100ms} || lacks "traffic control"; }
[ -n "${SHAPE_LATE:-}" ] || shape
for m in 0 1; do
  # Packets as on a wire, since the shaper's queue is too short for larger ones.
  ip -n "$net-$m" link set eth0 gso_max_segs 1
  on $m timeout 100 "$orrery" run --pmix off --machines 2 --machine-index $m --meet "$(address 0):7000" --on-failure continue \
    -- "$work/case" "${OPERATION:-write}" "${VICTIM:-1}" $stop "${COUNT:-200}" "${SIZE:-60000}" >> "$work/log" 2>&1 < /dev/null &
done
await ready
[ -z "${SHAPE_LATE:-}" ] || shape
touch "$work/shaped"
await done 70
verdict=$(grep -m1 -E "^(held|broken|cannot): " "$work/log") || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
