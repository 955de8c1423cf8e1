#!/bin/bash
# Bug: Over Orrery, a halo exchange uses persistent requests, and the peer is killed. MPI_Startall and MPI_Waitall (with statuses) or MPI_Testall then return
#   MPI_SUCCESS at every step, with the last halo still in the buffer. No call ever reports the loss, not even MPI_Finalize.
# Promise: contract.md 4: an operation with a crashed peer "never reports success unless it really succeeded". contract.md 1. docs/mpi.md, After a loss.
# Cause: Orrery leaves the error in the request (`start` in src/mpi/pml/calls.cpp). Open MPI's wait_all and test_all skip the error of a persistent request
#   that has ended, and Orrery's own wait_all (src/mpi/pml/waits.cpp) was used only with threads.
# With CONTROL=1 the requests are not persistent, and the case passes.
. "$(dirname "$0")/../../lib.sh"
mpi_program halo.c
for call in waitall testall; do
  OMPI_MCA_mpi_yield_when_idle=1 timeout -k 2 12 "$orrery" run --mpi-transport orrery --on-failure continue --machines 2 --ranks-per-machine 1 \
    -- "$work/halo" $call ${CONTROL:+control} < /dev/null
done > "$work/out" 2>&1
cat "$work/out"
(($(grep -c "stale halo" "$work/out") == 2)) || cannot "a job did not finish"
stale=$(awk '/stale halo/ { sum += $4 } END { print sum }' "$work/out")
((stale == 0)) || broken "$stale of 10 exchanges with a dead rank succeeded, with a stale halo"
held "all 10 exchanges with the dead rank failed"
