#!/bin/bash
# Bug: With `--mpi-transport open-mpi`, an allreduce that is refused at one member often gives others `MPI_SUCCESS` and a sum without that member's term.
# Found by: the independent test of the fixes for Open MPI's own transports, by a model.
# Promise: docs/mpi.md: if Open MPI refuses a blocking collective at some members, the communicator's collectives fail at every member.
# Cause: A member whose receive the Supervisor has cancelled goes on with the algorithm, and sends what it has. `Supervisor::leave` at the
#   receiver looks only at `is_broken`, but notices are read in a progress function of low priority, which need not have run by then.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
for _ in {1..8}; do
  timeout -k 2 30 "$orrery" run --mpi-transport open-mpi --ranks-per-machine 4 -- "$work/ranks" > "$work/job" 2>&1 < /dev/null
  head "$work/job"
  ! grep -q ^wrong "$work/job" || broken "$(grep -c ^wrong "$work/job") allreduces succeeded with a wrong sum"
  (($(grep -c ^through "$work/job") == 4)) || broken "a member hung or crashed"
done
held "no allreduce succeeded with a wrong sum"
