#!/bin/bash
# Bug: In Fortran, MPI_Waitany reports a dead rank's failed receive with the index of the request before it, which is a live rank's and is still pending.
#   MPI_Waitall gives an error, but fills in no status, so nothing says which request failed. Both leave the handle of the freed request as it was.
# Found by: the independent test of the clients, by a model.
# Promise: docs/mpi.md, After a loss: "Every wait and test reports a failed request, and frees it" (row P28), and "survivors go on talking".
# Cause: Open MPI's Fortran bindings convert the index, the statuses and the handles only if the C call has succeeded. After a loss, C's index from 0
#   is left in Fortran's variable. src/mpi/pml/waits.cpp mends only the calls of C.
#   With CONTROL=1 rank 2 sends instead of dying.
. "$(dirname "$0")/../../lib.sh"
(cd "$work" && mpif90.openmpi "$here/case.f90" -o case) || cannot "case.f90 does not compile"
fault=dies failed=T
[ -z "${CONTROL:-}" ] || fault=sends failed=F
for wait in waitany waitall; do
  timeout -k 2 60 "$orrery" run --on-failure continue --machines 3 --ranks-per-machine 1 -- "$work/case" $wait $fault > "$work/$wait" 2>> "$work/job" < /dev/null &
done
wait
any=$(cat "$work/waitany") all=$(cat "$work/waitall")
[[ $any == failed=* && $all == failed=* ]] || cannot "a wait did not return: $(cat "$work/job")"
said="request 2 has ended: MPI_Waitany gave $any, and MPI_Waitall $all"
[ "$any" = "failed=$failed index=2 freed=T" ] && [ "$all" = "failed=$failed status=$failed freed=T" ] || broken "$said"
held "$said"
