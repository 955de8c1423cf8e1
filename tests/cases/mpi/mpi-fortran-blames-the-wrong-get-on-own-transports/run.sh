#!/bin/bash
# Bug: With --mpi-transport open-mpi, when a window's request fails for a loss, Fortran's MPI_Waitany gives an index that is one too low, and so blames
#   another request, which is still pending. The handle of the freed request is kept. The other waits and tests keep it too, and fill in no status.
# Found by: the independent test of MPI, by a model.
# Kind: wrong answer
# Takes: one fault
# Promise: docs/mpi.md, Windows: "On both transports ... After a loss, a call that needs the lost rank fails"; "Every wait and test reports a failed request,
#   and frees it ..., in C and in Fortran" (that sentence stands under Messages over Orrery).
# Cause: watch_reports (src/mpi/pml/reports.cpp) puts report_failed_requests in only over Orrery, so FortranWait never takes the error on own transports,
#   and Open MPI's bindings skip their conversions after an error.
# Control: --mpi-transport orrery.
. "$(dirname "$0")/../../lib.sh"
command -v mpif90.openmpi > /dev/null || lacks "a Fortran compiler"
mpif90.openmpi -w -J "$work" "$here/ranks.f90" -o "$work/ranks" || cannot "ranks.f90 does not compile"
transport=open-mpi; [ "${CONTROL:-0}" = 0 ] || transport=orrery
OMPI_MCA_mpi_yield_when_idle=1 timeout -k 2 40 "$orrery" run --mpi-transport $transport --on-failure continue --machines 2 --ranks-per-machine 1 \
  -- "$work/ranks" < /dev/null > "$work/out" 2>&1
said=$(grep '^failed T' "$work/out") || { cat "$work/out"; cannot "the wait did not fail"; }
[ "$said" = "failed T, index 2, null T" ] || broken "the second request has failed, but MPI_Waitany says: $said"
held "$said"
