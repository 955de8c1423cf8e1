#!/bin/bash
# Bug: With default settings, a rank has a million unmatched messages, as in the incast of docs/memory.md, and asks for one by its exact
#   source and tag. That receive takes 130 to 250 ms on an idle core, with a bound of 52, though the message is already there. It took 90 ms
#   among half a million, and 400 ms among 1.8 million, which is still below the cap. The rank's later calls wait behind it.
# Promise: docs/contract.md 5: "a posted transfer finishes within twice its wire time plus 50 ms". docs/memory.md says that such a receive
#   "waits some tens of milliseconds" among a million. docs/limits.md, which claims every known case, doesn't list it.
# Cause: A queue has no index until a receive needs one. That receive waits in the rank's ring while all envelopes are indexed
#   (UnexpectedQueue::prepare_for, src/core/match/unexpected_queue.cpp:33, called from src/core/command_batch.hpp:30).
# Fix: Keep the view by exact tag from the moment that a queue is a few thousand deep. One line in UnexpectedQueue::push did that in a
#   trial, and gave 0 ms here. A receive with a new mask could walk the queue once instead of waiting for its view, which is much quicker.
. "$(dirname "$0")/../../lib.sh"
native deep.cpp
# The quickest of three runs counts, so that a busy host raises no alarm. Sets `taken` and `bound`, in ms.
measure() {
  : > "$work/times"
  for _ in 1 2 3; do
    timeout 30 "$orrery" run "$@" >> "$work/times" < /dev/null || cannot "the job failed"
    read -r taken bound < <(sort -n "$work/times")
    ((taken > bound)) || break
  done
}
measure --machines 2 -- "$work/deep" 10000
((taken <= bound)) || cannot "the control took $taken ms, so this host is too busy"
measure --machines 2 -- "$work/deep" 1000000
((taken <= bound)) || broken "a receive among a million waiting messages took $taken ms, with a bound of $bound"
held "the receive took $taken ms, with a bound of $bound"
