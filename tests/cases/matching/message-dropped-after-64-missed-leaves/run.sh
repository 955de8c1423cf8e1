#!/bin/bash
# Bug: A rank's send succeeds. Behind a cut, the rank then leaves and is restarted 70 times, or 300 in this case. When the cut heals, the
#   receiver is told of a death that never was, and the message is dropped. After 60 restarts it is delivered.
# Promise: docs/contract.md 1: "A sender that leaves cleanly has not died: what it sent successfully stays receivable". docs/api.md, of a
#   leave that could not reach a machine: "If that machine reaches this one's agent again, the messages become receivable." docs/limits.md
#   admits the false death, but not the lost message.
# Cause: A seat remembers its last 64 leavers (src/core/endpoint/rank_lifecycle.cpp:18 and 29). The oldest one in the roster is then a later
#   incarnation than the one that the receiver knows, which counts as that one's death, and drops what was set aside
#   (src/core/endpoint/peer_failures.cpp:98).
# Fix: Keep runs of generations that left in place of single ones, or one bit for each generation, which is 8 KB at most. Lifting the limit
#   was tried, and makes this case pass. With CONTROL=1 there are 60 restarts.
. "$(dirname "$0")/../../lib.sh"
native leaves.cpp
hosts 2
export STAGE=$work
await() { timeout ${2:-30} sh -c "until [ -e '$work/$1' ]; do sleep 0.005; done" || { cat "$work/log"; cannot "the job never reached '$1'"; }; }
for ((m = 0; m < 2; ++m)); do
  on $m timeout 100 "$orrery" run --machines 2 --machine-index $m --meet "$(address 0):7000" --on-failure restart --restarts-per-minute 1000 \
    -- "$work/leaves" ${CONTROL:+control} >> "$work/log" 2>&1 < /dev/null &
done
await sent
sever 0 1
touch "$work/cut"
await restarted 60
heal
touch "$work/healed"
await done 80
grep -v "restarting it" "$work/log"
verdict=$(grep -m1 -E "^(held|broken|cannot): " "$work/log") || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
