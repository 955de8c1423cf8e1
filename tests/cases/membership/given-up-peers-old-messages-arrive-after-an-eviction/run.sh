#!/usr/bin/env bash
# Bug: A rank with a backlog of sends is stopped for 3 s, and a cut of 1.7 s begins 2.6 s into that. Its receiver is told of the loss and gives it up.
#   After the return it receives messages that were posted before the stop, and had not arrived when it gave up.
# Promise: docs/api.md: "give_up also drops what the peer had sent before it was lost". Contract 4: no unacknowledged message from before a
#   lasting silence takes effect once the two sides have resumed.
# Cause: The receiver evicts the overdue rank, and reports the loss. The next connection repeats the frames that the cut had swallowed, since the
#   sender's agent learns of the eviction only after void_frames_after_stop. They are set aside after the give_up, and the second loss makes no event.
#   With CONTROL=long-cut the link is lost, which fences them. With CONTROL=no-cut nobody is lost.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
hosts 2
export STAGE=$work
await() { timeout 30 sh -c "until [ -e '$work/$1' ]; do sleep 0.02; done" || { cat "$work/log"; cannot "the job never reached '$1'"; }; }
on hub tc qdisc add dev port1 root tbf rate ${RATE:-100mbit} burst 128kb latency 20ms || lacks "traffic control"
for m in 0 1; do
  on $m timeout 40 "$orrery" run --pmix off --machines 2 --machine-index $m --meet "$(address 0):7000" --on-failure continue \
    -- "$work/case" "${COUNT:-20000}" >> "$work/log" 2>&1 < /dev/null &
done
await fault
sleep "${AFTER:-2.6}"
if [ "${CONTROL:-}" != no-cut ]; then
  sever 0 1
  [ "${CONTROL:-}" = long-cut ] && sleep 5 || sleep 1.7
  heal
fi
wait
cat "$work/log"
verdict=$(grep -m1 -E "^(held|broken|cannot): " "$work/log") || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
