#!/bin/bash
# Bug: A rank at its cap on envelopes posts 10,000 receives that all have different tag masks, and another then sends their empty messages.
#   That takes seconds, and grows with the square of the count. Below the cap, or with one mask, it takes milliseconds.
# Promise: docs/contract.md 5. docs/memory.md: "A receive ... that waits is never blocked by the cap". docs/api.md sets no limit on masks.
# Cause: StandingSearches::end_oldest_for (src/core/message/standing_searches.hpp) spends three lookups on each mask in use, for each message.
#   It is the walk that many-posted-masks-kill-the-agent removed from the posted queue.
# Fix: The standing searches have the index that the posted queue has.
. "$(dirname "$0")/../../lib.sh"
native masks.cpp
# measure VERDICT PILE MASKS: sets `taken`, in ms.
measure() {
  taken=$(timeout 60 "$orrery" run --machines 2 --envelope-limit 64 -- "$work/masks" 10000 "$2" "$3" < /dev/null | sed -n 's/^took //p')
  [ -n "$taken" ] || $1 "the messages had not arrived after 60 s, or the job failed"
}
measure cannot 0 1
below=$taken
measure cannot 200 0
((below < 500 && taken < 500)) || cannot "the controls took $below and $taken ms, so this host is too busy"
controls="$below ms below the cap, and $taken ms with one mask"
measure broken 200 1
((taken < 1000)) || broken "10,000 messages took $taken ms, against $controls"
held "10,000 messages took $taken ms"
