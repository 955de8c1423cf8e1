#!/bin/bash
# Bug: A rank stays at its cap on envelopes. Endpoints of another machine send to it, and leave with their sends unfinished. Their agent keeps
#   about 280 B for each of those sends, without any limit, though the endpoints are gone and the rank goes on receiving other messages.
# Promise: docs/memory.md: "What Orrery keeps for you is bounded by settings". docs/contract.md: "Bad input from one rank or peer fails that party only."
# Cause: Outbox::abort_one leaves a queued send in its line as a husk. In a held line only an invitation, or a search that accepts it, removes one.
# Fix: Each send that is aborted with its endpoint is dropped from its held line, as one that is recalled is.
. "$(dirname "$0")/../../lib.sh"
native husks.cpp
# measure LIMIT: sets `grown`, in MB.
measure() {
  grown=$(timeout 100 "$orrery" run --machines 2 --envelope-limit "$1" -- "$work/husks" 200 45 < /dev/null | sed -n 's/^grew //p')
  [ -n "$grown" ] || cannot "the job did not run to its end"
}
measure 2000000
((grown < 40)) || cannot "below the cap, the agent grew by $grown MB too"
control=$grown
measure 64
((grown < 40)) || broken "the agent grew by $grown MB for 40 endpoints that have left, and by $control MB below the cap"
held "the agent grew by $grown MB"
