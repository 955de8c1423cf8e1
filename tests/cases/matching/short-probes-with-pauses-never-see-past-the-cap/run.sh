#!/bin/bash
# Bug: A rank at its cap on envelopes polls for a message with probes that each wait 1 ms and are 100 ms apart, on a link with a round trip of
#   10 ms. The message was sent a second before. Every probe says no_message, and nothing names the cap.
# Promise: docs/memory.md: "A receive, probe, claim or collective that waits is never blocked by the cap".
# Cause: The pick comes while no probe waits, and one that has passed others can't be kept.
# Fix: A cancel waits until the held machines have looked for its receive (Searcher::cancel).
. "$(dirname "$0")/../../lib.sh"
native ../short-probes-never-see-past-the-cap/polls.cpp
# measure PILE: sets `said`.
measure() {
  said=$(timeout 60 "$orrery" run --network long-haul --envelope-limit 16 --machines 2 -- "$work/polls" "$1" 1000 100 2 < /dev/null) || cannot "the job failed"
}
measure 5
[[ $said == found* ]] || cannot "the control ended with $said"
measure 100
[[ $said == found* ]] || broken "$said in 2 s, beside a message that fits"
held "$said"
