#!/bin/bash
# Bug: A path drops large packets, and also loses heartbeats for 1.6 s at a time. A send of 16 MB fails only after 15 s, and its error no
#   longer mentions the MTU.
# Promise: docs/contract.md 4: "Any operation involving a crashed or cut-off peer completes with an error within 5 seconds." docs/limits.md
#   admits this, as read from the code.
# Cause: Each suspicion wipes the black-hole watch, and nothing is sampled unless the lease is fresh
#   (src/core/link/links.cpp:240-242). So it never reaches its 2.6 s, and only the puller's last resort is left
#   (src/core/transfer/puller.cpp:10).
# Fix: Keep the watch through a suspicion, and judge by the clock: give the link up 4.4 s after a large packet first stuck, if one is stuck
#   on a connection that was made since and none has been delivered. The other end's puller must not wait for a fresh lease to redial. Not
#   tried. With CONTROL=1 no heartbeat is lost, and the error comes after 2.6 s.
. "$(dirname "$0")/../../lib.sh"
native block.cpp
hosts 2
export STAGE=$work
await() { timeout ${2:-30} sh -c "until [ -e '$work/$1' ]; do sleep 0.005; done" || { cat "$work/log"; cannot "the job never reached '$1'"; }; }
for ((m = 0; m < 2; ++m)); do
  on $m timeout 100 "$orrery" run --machines 2 --machine-index $m --meet "$(address 0):7000" --on-failure continue \
    -- "$work/block" ${CONTROL:+control} >> "$work/log" 2>&1 < /dev/null &
done
await ready
sever 0 1 "meta length > 1300"
# Heartbeats are lost for 1.6 s and pass for 1 s, by turns. Alone, that must cause no error.
[ -n "${CONTROL:-}" ] || while :; do
  on hub nft -f - <<< "table bridge beats { chain c { type filter hook forward priority 0; ip protocol udp drop; }; }"
  sleep 1.6
  on hub nft delete table bridge beats
  sleep 1
done 2> /dev/null &
touch "$work/faulty"
await done 80
cat "$work/log"
verdict=$(grep -m1 -E "^(held|broken|cannot): " "$work/log") || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
