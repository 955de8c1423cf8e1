#!/bin/bash
# Bug: A rank is at its cap on envelopes, and takes messages of another tag from any source. While a neighbour keeps sending those, it never gets one from another machine.
# Found by: a reading of docs/limits.md against the contract, by a model.
# Kind: other
# Takes: plain use, in a flood
# Promise: docs/contract.md: at the cap, "never a silent stall".
# Cause: Every held machine picks a message for each wildcard, and the nearest one's always comes first. With CONTROL=1 no other tag fills the cap.
. "$(dirname "$0")/../../lib.sh"
native starve.cpp
for network in native long-haul; do
  output=$(timeout 100 "$orrery" run --network $network --envelope-limit 256 --machines 2 --ranks-per-machine 2 --on-failure continue \
    -- "$work/starve" $((${CONTROL:-0} ? 0 : 5000)) 2>&1 < /dev/null)
  [[ $output =~ verdict:\ (([0-9]+)\ of\ ([0-9]+)[^$'\n']*) ]] || cannot "the job gave no verdict: $output"
  ((BASH_REMATCH[2] == BASH_REMATCH[3])) || broken "on $network, ${BASH_REMATCH[1]}"
done
held "${BASH_REMATCH[1]}"
