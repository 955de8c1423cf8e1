#!/bin/bash
# Bug: An Allocation is destroyed just before the Request that receives into it, as happens to two members of a class that are declared in
#   that order. The message still lands in the freed range, and the next `Allocation::create` returns it, not zeroed. Had the range been
#   handed out in between, its new owner's data would have been overwritten.
# Promise: orrery.hpp and docs/api.md, "Handles may be destroyed in any order", where the handles are "Request, Claim, Region or Allocation".
#   "`Allocation::create` gives zeroed memory". docs/memory.md makes an exception for regions, but none for requests.
# Cause: The arena zeroes a range when it is freed and reuses it at once (src/rank/memory/arena.cpp:75-90), whatever is still posted on it.
# Fix: Hold a freed range back, and zero it only when the requests that use it have ended. Not tried. The control drops the request first.
. "$(dirname "$0")/../../lib.sh"
native order.cpp
job() { timeout 30 "$orrery" run --machines 2 --ranks-per-machine 1 -- "$work/order" "$1" 2>&1; }
job control | grep -q "^0 bytes" || cannot "the control failed"
for round in 1 2 3; do
  job first | tee "$work/out"
  grep -q "new allocation" "$work/out" || cannot "the job failed"
  grep -q "^0 bytes" "$work/out" || broken "$(cat "$work/out")"
done
held "the new allocation was zeroed 3 times"
