#!/bin/bash
# Bug: A rank has renewed 20 receives by assignment at its cap on envelopes. Later, with nothing held back, a `wait_all` for 10 ms takes 6 s,
#   as long as its messages come less than half a second apart.
# Promise: memory.md: a wait "may pass its timeout by up to half a second".
# Cause: wait_for_all lingers anew for each request that has a sighting.
# Fix: All of its requests share one prolongation.
. "$(dirname "$0")/../../lib.sh"
native stale.cpp
# measure LIMIT: sets `said`.
measure() {
  said=$(timeout 60 "$orrery" run --network long-haul --envelope-limit "$1" --machines 2 -- "$work/stale" 100 20 < /dev/null)
  [[ $said == *" ms, "* ]] || cannot "the job failed"
}
measure 10000
((${said%% *} < 3000)) || cannot "the control took $said"
control=$said
measure 16
((${said%% *} < 3000)) || broken "a wait for 10 ms took $said; below the cap $control"
held "$said"
