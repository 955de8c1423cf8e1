#!/bin/bash
# Bug: A send, an atomic and a small read are on their way to a rank, which leaves and is restarted. They fail with `peer_died`, though the
#   only event says `restarted` with the cause `peer_left`. A program that meets `peer_died` and waits for the `lost` event waits for ever.
# Promise: docs/api.md lists `peer_died` under "A peer was lost. See the events", and docs/running.md says of a rank that left before it
#   failed that "its peers get `peer_left`". docs/limits.md admits this.
# Cause: The target refuses a frame for an earlier life with `peer_died` (src/core/endpoint/endpoints.hpp:74). The operation is doomed with
#   `peer_left` by then, but Outbox::receive (src/core/message/sender_answers.cpp:57-80) finishes it with the frame's cause.
# Fix: Where a refusal says `peer_died` and the operation has a doom, finish it with the doom. That was tried, and makes this case pass.
#   With CONTROL=1 there is no successor, and all three fail with `peer_left`.
. "$(dirname "$0")/../../lib.sh"
native cause.cpp
hosts 2
export STAGE=$work
await() { timeout ${2:-30} sh -c "until [ -e '$work/$1' ]; do sleep 0.005; done" || { cat "$work/log"; cannot "the job never reached '$1'"; }; }
for ((m = 0; m < 2; ++m)); do
  on $m timeout 100 "$orrery" run --machines 2 --machine-index $m --meet "$(address 0):7000" --on-failure restart \
    -- "$work/cause" ${CONTROL:+control} >> "$work/log" 2>&1 < /dev/null &
done
await ready
sever 0 1
touch "$work/cut"
sleep 1.2
heal
await done 80
cat "$work/log"
verdict=$(grep -m1 -E "^(held|broken|cannot): " "$work/log") || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
