#!/bin/bash
# Bug: A rank at its cap on envelopes polls without a pause with `receive(...).wait(5ms)`, which drops each receive, on a link with a round trip
#   of 10 ms. The message was sent a second before. Every wait times out, and nothing names the cap.
# Promise: M3: "A receive, probe, claim or collective that waits is never blocked by the cap". C36: "never a silent stall".
# Cause: A dropped receive ends at once, so its pick goes back. No later receive inherits its search any more.
# Fix: It goes on as a probe (Searcher::drop), and the next receive for what it has seen is waited for until that has come (rank::wait_for).
. "$(dirname "$0")/../../lib.sh"
native drops.cpp
# measure PILE MICROSECONDS: sets `said`.
measure() {
  said=$(timeout 60 "$orrery" run --network long-haul --envelope-limit 16 --machines 2 -- "$work/drops" "$1" "$2" < /dev/null) || cannot "the job failed"
}
for control in "5 5000" "100 1000000"; do
  measure $control
  [[ $said == taken* ]] || cannot "a control ended with $said"
done
measure 100 5000
[[ $said == taken* ]] || broken "$said in 3 s, beside a message that fits"
held "$said"
