#!/bin/bash
# Bug: On both paths, MPI_Accumulate with MPI_REAL16 (Fortran's real(16)) succeeds with a wrong value, for sum, product, minimum and maximum.
#   The fault is in Open MPI's table of operators, but Orrery's own windows use it, and docs/mpi.md doesn't list it.
# Promise: docs/mpi.md: windows are Orrery's own component "since each of Open MPI's gives wrong answers", and it names those that are left.
# Cause: Open MPI's function for that type appears to treat the 16 bytes as an x87 long double. Arithmetic::of
#   (src/mpi/osc/arithmetic.cpp) repairs two other wrong entries of that table, and not this one.
# Fix: Windows do the arithmetic of MPI_REAL16 and MPI_COMPLEX32 themselves.
. "$(dirname "$0")/../../lib.sh"
hosts 1
unset ORRERY_SECRET
(cd "$work" && mpif90.openmpi "$here/quad.f90" -o quad) || cannot "quad.f90 does not compile"
OMPI_MCA_mpi_yield_when_idle=1 on 0 timeout -k 5 25 "$orrery" run --machines 2 --ranks-per-machine 1 -- "$work/quad" ${CONTROL:+control} > "$work/out" 2>&1 < /dev/null
sum=$(sed -n 's/^sum: //p' "$work/out")
[ "$sum" ] || cannot "the job did not finish"
[ "$sum" = 5.00 ] || broken "2 + 1.5 + 1.5 gave $sum"
[ "${CONTROL:-}" ] || grep -q "^wrong: 0" "$work/out" || broken "the other operators failed: $(tail -1 "$work/out")"
held "2 + 1.5 + 1.5 gave $sum"
