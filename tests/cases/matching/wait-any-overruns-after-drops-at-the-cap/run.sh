#!/bin/bash
# Bug: A rank has renewed 20 receives by assignment at its cap on envelopes. Later, with nothing held back, a `wait_any` for 10 ms takes 10 s,
#   and says `timed_out` although one of its requests got its message, or the error for a dead peer, after 100 ms.
# Promise: B12: "completes with an error within 5 seconds". memory.md: a wait "may pass its timeout by up to half a second".
# Cause: wait_for_any lingers for each request that has a sighting in turn, and looks at no other meanwhile, nor again at an earlier one.
# Fix: It is prolonged once, and for all of its requests.
. "$(dirname "$0")/../../lib.sh"
native stale.cpp
# measure LIMIT DIES: sets `said`.
measure() {
  said=$(timeout 60 "$orrery" run --on-failure continue --network long-haul --envelope-limit "$1" --machines 3 -- "$work/stale" 100 20 "$2" < /dev/null)
  [[ $said == *" ms, "* ]] || cannot "the job failed"
}
measure 10000 0
((${said%% *} < 2000)) || cannot "the control took $said"
for dies in 0 1; do
  measure 16 $dies
  ((${said%% *} < 2000)) || broken "a wait for 10 ms took $said"
done
held "$said"
