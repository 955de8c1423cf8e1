#!/bin/bash
# Bug: A rank at its cap on envelopes cancels a wildcard receive, and then acknowledges a sender's return. The receive takes a message of that
#   sender, which nothing could match at the time of the cancel. One that is cancelled before the rank stops receiving ends with `closed`.
# Promise: A14: "`cancel` ends a receive that has not matched, which then takes no message."
# Cause: The cancel waits until the held machines have looked for its receive, and later calls took effect first.
# Fix: An acknowledged return and the end of receiving first finish the cancels that wait (Searcher::stop_shunning, Inbox::close).
. "$(dirname "$0")/../../lib.sh"
native cancels.cpp
# measure PILE: sets `said`.
measure() {
  said=$(timeout 60 "$orrery" run --on-failure continue --network long-haul --envelope-limit 16 --machines 2 -- "$work/cancels" "$1" < /dev/null) ||
    cannot "the job failed"
}
measure 5
[ "$said" = "cancelled and cancelled" ] || cannot "the control ended with $said"
measure 100
[ "$said" = "cancelled and cancelled" ] || broken "the two receives ended with $said"
held "both receives were cancelled"
