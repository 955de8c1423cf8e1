#!/bin/bash
# Bug: A rank frees the request of a receive whose datatype has gaps, and learns by MPI_Probe that the sender's MPI_Ssend has ended. Its buffer still has
#   the old bytes. The same happens after MPI_Iprobe, and now and then after MPI_Win_fence. On Open MPI's own transports it has the new ones.
# Found by: the independent test of the fixes to MPI, by a model.
# Kind: wrong answer
# Takes: a program's slip. MPI allows the freeing, but advises against it.
# Promise: docs/mpi.md: orrery run "starts an Open MPI program unchanged". This is only implied.
# Cause: Only Messenger::wait looks at `has_freed_receives`. `look` in src/mpi/pml/probes.cpp and the calls that end a window's epoch can return without
#   having collected any transfer.
# Fix: Collect there too, once the message has been found or the epoch has ended.
# Seen: 10 of 10 runs. The control, without gaps: 0 of 3.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
said=$(timeout -k 2 20 "$orrery" run --machines 2 -- "$work/ranks" < /dev/null)
[[ $said == *buffers* ]] || cannot "the job gave no verdict"
[[ $said == "0 of"* ]] || broken "$said"
held "$said"
