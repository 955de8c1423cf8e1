#!/bin/bash
# Bug: A rank attaches between two pauses that stop its machine's clock, and is then stopped. A peer is told `peer_stopped` after 0.34 s.
# Promise: docs/contract.md 4: "A pause or cut of up to 2 s, or a connection reset between live peers, causes no error".
# Cause: Not traced. Any change to the core may reshuffle this seed, so that it holds and proves nothing.
. "$(dirname "$0")/../lib.sh"
output=$("$build/tests/simulate" --seed 7542756)
grep -q '^1 seeds' <<< "$output" || cannot "the simulation did not run"
! violation=$(grep '^seed ' <<< "$output") || broken "$violation"
held "the seed kept the promises"
