#!/bin/bash
# Bug: A rank at its cap on envelopes polls for a message with probes that each wait 5 ms, on a link with a round trip of 10 ms. The message
#   was sent a second before. Every probe says no_message, so the loop never ends, and nothing names the cap.
# Promise: docs/memory.md: "A receive, probe, claim or collective that waits is never blocked by the cap". docs/contract.md, limits: "a match
#   made at the sender or a clear error that names the setting, never a silent stall".
# Cause: A pick is only for receives that its pass has looked for (Searcher::covers). When it comes, its probe has timed out, and the next one,
#   though it is alike, is not covered. So the pick goes back each time.
# Fix: A cancel waits until the held machines have looked for its receive (Searcher::cancel).
. "$(dirname "$0")/../../lib.sh"
native polls.cpp
# measure PILE MICROSECONDS: sets `said`.
measure() {
  said=$(timeout 60 "$orrery" run --network long-haul --envelope-limit 16 --machines 2 -- "$work/polls" "$1" "$2" 0 5 < /dev/null) || cannot "the job failed"
}
for control in "5 5000" "100 1000000"; do
  measure $control
  [[ $said == found* ]] || cannot "a control ended with $said"
done
measure 100 5000
[[ $said == found* ]] || broken "$said in 5 s, beside a message that fits"
held "$said"
