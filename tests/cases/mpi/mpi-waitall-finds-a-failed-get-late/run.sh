#!/bin/bash
# Bug: MPI_Waitall on many pending receives and one MPI_Rget reports the death of that get's target long after the 5 s.
#   With CONTROL=1 that request is a receive.
# Found by: the independent test of MPI, by a model.
# Promise: 4. docs/mpi.md: `MPI_Waitall` reports a failed request "at once".
# Cause: `wait_all` (src/mpi/pml/waits.cpp) shortened its turns only once a message had failed, and not for a window's request.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
said=$(timeout -k 2 60 "$orrery" run --on-failure continue --machines 3 -- "$work/ranks" ${CONTROL:+control} < /dev/null)
[[ $said != bad:* ]] || broken "$said"
[[ $said == good:* ]] || cannot "the job gave no verdict"
held "$said"
