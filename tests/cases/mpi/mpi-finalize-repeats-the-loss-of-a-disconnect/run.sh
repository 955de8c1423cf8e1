#!/bin/bash
# Bug: MPI_Comm_disconnect reports a loss, and MPI_Finalize fails for it again. With the default handler on MPI_COMM_WORLD, that aborts the survivor.
#   It ended well on 1eade504, where the disconnect hid the loss.
# Found by: the independent test of the fixes to MPI, by a model.
# Kind: false error
# Takes: one fault
# Promise: docs/mpi.md: MPI_Finalize fails "only if no other call has reported a loss".
# Cause: `disconnect` in src/mpi/pml/creation.cpp calls the handler from Orrery's own library, so `report_error` doesn't see it. Nor does that count
#   MPI_ERR_IN_STATUS, with which MPI_Comm_create on an intercommunicator once reported a loss.
# Fix: Note the report there, as `report_loss` does. In `report_error`, count any error of a call on a divided communicator.
# Seen: 10 of 10 runs. The control, with MPI_Barrier: 0 of 3.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
said=$(timeout -k 2 20 "$orrery" run --machines 2 --on-failure continue -- "$work/ranks" 2>&1 < /dev/null)
echo "$said"
grep -q ^finalized <<< "$said" && held "MPI_Finalize succeeded"
grep -q ^reported <<< "$said" || cannot "the loss was not reported"
broken "MPI_Finalize failed for a loss that had been reported"
