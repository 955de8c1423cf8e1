#!/usr/bin/env bash
# Bug: MPI_Win_lock_all, and an MPI_Alltoallv in which each rank has one block, send messages between every two ranks.
# Found by: measuring each of MPI's calls at three sizes.
# Kind: other
# Takes: plain use
# Promise: docs/mpi.md: the callers of MPI_Win_lock_all ask together, and MPI_Alltoallv has a message for each block that isn't empty.
# Cause: src/mpi/osc/passive_target.cpp asked each target by itself, and Open MPI's MPI_Alltoallv sends the empty blocks too.
# Fix: Rank 0 takes the locks for a batch of callers. An allreduce takes the place of the empty blocks.
# Seen: 1 of 1 runs.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.cpp -I"$checkout/include" -L"$build/lib" -lorrery -Wl,-rpath,"$build/lib"
read -r locks ring wrong < <(timeout 120 "$orrery" run --machines 20 --ranks-per-machine 4 -- "$work/ranks" 2> "$work/errors" < /dev/null | tail -n 1)
[ "${wrong:-}" ] || cannot "the job did not finish: $(tail -n 1 "$work/errors")"
figures="among 80 ranks, each took $locks messages for all locks and $ring for a ring, with $wrong wrong answers"
((locks < 120 && ring < 40 && wrong == 0)) || broken "$figures"
held "$figures"
