#!/bin/bash
# Bug: OMPI_MCA_pml=orrery is exported, as docs/mpi.md asks for mpirun. `orrery run` says that MPI runs "not on Orrery's" transports, though it does,
#   and gives the ranks the settings of the other path, under which windows wait out a loss.
# Promise: docs/mpi.md: "The launcher prints a line that says which", and OMPI_MCA_osc_orrery_patient is set "only on the default path".
# Cause: The launcher believed that only `--mpi-transport orrery` chooses that path. With CONTROL=1 the option is given too.
. "$(dirname "$0")/../../lib.sh"
mpi_program ../../common/short-sum/sum.c
OMPI_MCA_pml=orrery "$orrery" run ${CONTROL:+--mpi-transport orrery} --machines 2 -- sh -c "env | grep ^OMPI_MCA_osc; exec $work/sum" < /dev/null > "$work/said" 2>&1
grep -q "the sum is 1" "$work/said" || cannot "the job did not run"
grep -q "MPI runs over Orrery" "$work/said" || broken "$(grep -m1 "MPI runs" "$work/said")"
! grep -q osc_orrery_patient "$work/said" || broken "windows would wait out a loss"
held "the launcher said that MPI runs over Orrery"
