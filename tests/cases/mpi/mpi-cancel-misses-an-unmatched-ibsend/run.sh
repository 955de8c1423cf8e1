#!/bin/bash
# Bug: MPI_Cancel of an unmatched MPI_Ibsend of 32 MB, whose bytes have not left, fails. With CONTROL=1 the call is MPI_Isend.
# Found by: the independent test of MPI, by a model.
# Promise: docs/mpi.md: "`MPI_Cancel` of a send ... succeeds if the message has not matched and its bytes have not left".
# Cause: `Messenger::start_carrier` (src/mpi/pml/messenger.cpp) completes the request, which keeps no link to the send of its copy.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
said=$(timeout -k 2 40 "$orrery" run --machines 2 -- "$work/ranks" ${CONTROL:+control} < /dev/null)
[[ $said != bad:* ]] || broken "$said"
[[ $said == good:* ]] || cannot "the job gave no verdict"
held "$said"
