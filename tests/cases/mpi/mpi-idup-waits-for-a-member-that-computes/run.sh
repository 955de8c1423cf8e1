#!/bin/bash
# Bug: MPI_Comm_idup doesn't advance while a member computes, though docs/mpi.md lists no such exception. With CONTROL=1 the call is MPI_Iallreduce.
# Found by: the independent test of MPI, by a model.
# Promise: docs/mpi.md: "A request advances without calls".
# Cause: `Activation` (src/mpi/hook/duplication.cpp) takes its rounds only in the progress loop of Open MPI.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
said=$(timeout -k 2 40 "$orrery" run --machines 2 -- "$work/ranks" ${CONTROL:+control} < /dev/null)
[[ $said != bad:* ]] || broken "$said"
[[ $said == good:* ]] || cannot "the job gave no verdict"
held "$said"
