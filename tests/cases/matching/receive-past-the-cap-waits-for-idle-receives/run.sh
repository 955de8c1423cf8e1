#!/bin/bash
# Bug: A rank has 400,000 receives posted for which nothing is sent. Each time that it reaches its cap on envelopes, an empty message for a newer
#   receive takes over 130 ms at 1 Gbit/s, with a bound of 52, though that receive was posted long before.
# Promise: docs/contract.md 5: "a posted transfer finishes within twice its wire time plus 50 ms". docs/memory.md: "That takes one round trip, or two".
# Cause: Each hold begins a series, which tells the sender of every receive that waits, oldest first, at 40 B each (Searcher::begin_series).
#   No receive can get a message from that machine until it has been told.
. "$(dirname "$0")/../../lib.sh"
native idle.cpp
# measure VERDICT COUNT PILE: sets `taken` to the quickest of nine pings, in ms, so that a busy host raises no alarm.
measure() {
  read -r taken _ < <(timeout 60 "$orrery" run --network ethernet-1 --envelope-limit 64 --machines 2 -- "$work/idle" "$2" "$3" < /dev/null) ||
    $1 "the job failed"
}
bound=52
for control in "400000 2" "1000 200"; do
  measure cannot $control
  ((taken <= bound)) || cannot "a control took $taken ms, so this host is too busy"
done
measure broken 400000 200
((taken <= bound)) || broken "behind 400,000 idle receives, the quickest of nine pings took $taken ms, with a bound of $bound"
held "a ping took $taken ms, with a bound of $bound"
