#!/bin/bash
# Bug: After any loss in the job, a survivor's MPI_Finalize fails the other survivors' nonblocking probes and cancelled requests that name it, on a
#   communicator that has lost nobody. The error names the dead rank, which is no member. With CONTROL=1 nobody is killed.
# Found by: the independent test of MPI, by a model.
# Promise: docs/mpi.md: "A communicator that has lost nobody doesn't fail".
# Cause: After a loss MPI_Finalize leaves without waiting, and src/mpi/pml/transfer.cpp and probes.cpp took `peer_left` for a loss.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
said=$(timeout -k 2 40 "$orrery" run --mpi-transport orrery --on-failure continue --machines 3 -- "$work/ranks" ${CONTROL:+control} < /dev/null)
[[ $said == *"calls were wrong"* ]] || cannot "the job gave no verdict"
[[ $said == "0 calls"* ]] || broken "${said//$'\n'/, }"
held "$said"
