#!/bin/bash
# Bug: A rank has made buffer-only sends to eight stopped ranks until it was refused. One of 1 MB to a live rank is then refused too, until those are reported lost.
# Found by: a reading of docs/memory.md against the contract, by a model.
# Kind: other
# Takes: a fault
# Promise: docs/contract.md 4: "Peers that were not involved carry on throughout".
# Cause: The copies for a silent peer are needed if it comes back, and count against the one budget. With CONTROL=1 no rank is stopped.
. "$(dirname "$0")/../../lib.sh"
native copies.cpp
output=$(timeout 60 "$orrery" run --machines 10 --on-failure continue -- "$work/copies" ${CONTROL:+control} 2>&1 < /dev/null)
verdict=$(grep -m1 '^verdict: ' <<< "$output") || cannot "the job gave no verdict: $output"
[ "$verdict" = "verdict: success" ] || broken "${verdict#verdict: }"
held "the send to the live rank was accepted"
