#!/bin/bash
# Bug: An accumulate to a rank that computes is worked out with the floating-point modes which that rank had when it made its first window. Both ranks
#   round to the nearest, and 1 + 1e-30 still gives more than 1.
# Found by: the independent test of the clients and connectors, by a model.
# Kind: wrong answer
# Takes: plain use, in a program that changes its rounding for a while
# Promise: docs/mpi.md: orrery run "starts an Open MPI program unchanged" (row P1). docs/collectives.md promises the caller's modes for collectives (row
#   K15). For windows that is only implied.
# Cause: The thread from Service::start_thread in src/mpi/osc/service.cpp inherits the modes of its maker, and keeps them. Target::access runs there, or
#   in an MPI call of the rank's with the modes of that moment.
# Fix: Send the origin's modes in the record, or work out every accumulate in the default ones.
# Seen: 5 of 5 runs. The control: 0 of 3.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c -lm
said=$(timeout -k 2 40 "$orrery" run --machines 2 --ranks-per-machine 1 -- "$work/ranks" "${CONTROL:-0}" < /dev/null)
[[ $said == "the sum is"* ]] || cannot "the job gave no verdict"
[ "$said" = "the sum is 1" ] || broken "$said, and not 1"
held "$said"
