#!/bin/bash
# Bug: A rank is at its cap on envelopes, and asks for a message that lies 400,000 back in its sender's line. The receive takes 265 ms at
#   1 Gbit/s and 83 ms on loopback, with a bound of 52, and longer in proportion to the line. On a link of 10 ms a short line is enough, as
#   in the simulation's seeds 1853663 and 1922937.
# Promise: docs/contract.md 5: "a posted transfer finishes within twice its wire time plus 50 ms".
# Cause: The sender showed its envelopes one by one, 40 B there and 16 B back for each, and sped up only eightfold in each round trip.
# Fix: The receive's pattern goes to the sender, which looks it up in an index (src/core/message/held_line.hpp).
. "$(dirname "$0")/../../lib.sh"
native cap.cpp
# measure VERDICT ARGUMENTS: sets `taken` and `bound`, in ms, or gives the verdict if the job fails.
# The quickest of three runs counts, so that a busy host raises no alarm.
measure() {
  local verdict=$1; shift
  : > "$work/times"
  for _ in 1 2 3; do
    timeout 30 "$orrery" run "$@" >> "$work/times" < /dev/null || $verdict "the job failed"
    read -r taken bound < <(sort -n "$work/times")
    ((taken > bound)) || break
  done
}
job=(--network ethernet-1 --envelope-limit 16 --machines 3 -- "$work/cap")
measure cannot "${job[@]}" 1000
((taken <= bound)) || cannot "the control took $taken ms, so this host is too busy"
measure broken "${job[@]}" 400000
((taken <= bound)) || broken "a receive 400,000 back in a held line took $taken ms, with a bound of $bound"
held "the receive succeeded after $taken ms, with a bound of $bound"
