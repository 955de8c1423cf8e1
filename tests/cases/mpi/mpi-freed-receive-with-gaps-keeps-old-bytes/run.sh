#!/bin/bash
# Bug: A rank frees the request of a receive whose datatype has gaps, and learns from a later message that the sender's MPI_Ssend has ended. Its buffer
#   still has the old bytes, for as long as it computes. With a contiguous datatype, or on Open MPI's own transports, it has the new ones.
# Found by: the independent test of the clients and connectors, by a model.
# Kind: wrong answer
# Takes: a program's slip. MPI allows the freeing, but advises against it, as it gives no sure way to tell that the receive is complete.
# Promise: docs/mpi.md: orrery run "starts an Open MPI program unchanged" (row P1). This is only implied.
# Cause: Transfer::settle unpacks the staged copy, and Messenger::wait in src/mpi/pml/messenger.cpp settles only the transfer that is waited for. Nobody
#   waits for a freed one, so it is left until some call runs the progress loop.
# Fix: While a freed receive with a staged copy is under way, have every wait collect all that has finished, as it does for the steps of schedules.
# Seen: 5 of 5 runs. The control: 0 of 3.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
stride=2
[ -z "${CONTROL:-}" ] || stride=1
said=$(timeout -k 2 40 "$orrery" run --mpi-transport "${TRANSPORT:-orrery}" --machines 2 --ranks-per-machine 1 -- "$work/ranks" $stride < /dev/null)
[[ $said == *buffers* ]] || cannot "the job gave no verdict"
[[ $said == "0 of"* ]] || broken "$said"
held "$said"
