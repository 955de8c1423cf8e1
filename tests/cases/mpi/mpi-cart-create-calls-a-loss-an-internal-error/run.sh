#!/bin/bash
# Bug: After a rank's death, `MPI_Cart_create` and `MPI_Graph_create` fail with `MPI_ERR_INTERN`, whose text names no rank.
# Found by: a tester of the MPI components, a model.
# Promise: docs/mpi.md, After a loss: these calls fail with `MPI_ERR_OTHER`.
# Cause: They sought the new communicator's number in Open MPI's own way, which has one code for all failures.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
timeout -k 2 60 "$orrery" run --on-failure continue --machines 2 --ranks-per-machine 2 -- "$work/ranks" > "$work/job" 2>&1 < /dev/null
cat "$work/job"
! grep -q ^wrong "$work/job" || broken "a making gave another error than that of a loss"
(($(grep -c ^through "$work/job") >= 3)) || broken "a survivor hung or crashed"
held "every making gave the error of a loss"
