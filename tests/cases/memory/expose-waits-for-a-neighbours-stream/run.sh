#!/bin/bash
# Bug: A rank exposes a region that takes what is left of its machine's budget for pinned memory, here the default 2 GB, while another rank of the
#   machine keeps sending one buffer. The call to expose neither succeeds nor fails for as long as that stream lasts. If the stream waits for
#   something that follows the expose, the job hangs. The case uses the profile ethernet-1, so that the link is never idle between two slices.
# Promise: memory.md, of ORRERY_PINNED_BYTES: "When it is used up: Transfers are copied instead of pulled. Only `expose` can fail", and "Exposing a
#   region takes its registration's time" (profiles.md). contract.md: "Only exposing a region beyond the budget is an error."
# Cause: src/core/transfer/pin_cache.cpp:10-12. A region waits for the pins in flight to end, and new chunks are refused meanwhile. But a chunk that
#   is pinned already is pinned again with no look at the waiting region, so with slices that overlap in time its count never reaches 0.
# Fix: In PinCache::pin, refuse a cached chunk too while a region waits and the budget is overdrawn, so that the slice is copied. That was tried,
#   and makes this case pass.
# Control: `run.sh CHECKOUT 2040` leaves 8 MB of the budget, and passes.
. "$(dirname "$0")/../../lib.sh"
native expose.cpp
# Any hiccup of the stream lets the call through, so one quick call proves little.
for round in 1 2 3 4; do
  timeout 25 "$orrery" run --machines 2 --ranks-per-machine 2 --network ethernet-1 -- "$work/expose" "${2:-2048}" > "$work/out" 2>&1
  took=$(sed -n 's/^took //p' "$work/out")
  [ -n "$took" ] || cannot "$(cat "$work/out")"
  [ "$took" -lt 1000 ] || broken "expose took $took ms, beside a stream that had 11,000 ms to go"
done
held "expose took less than a second 4 times, the last time $took ms"
