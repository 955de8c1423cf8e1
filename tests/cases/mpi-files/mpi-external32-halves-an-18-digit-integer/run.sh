#!/bin/bash
# Bug: An integer of the type from MPI_Type_create_f90_integer(18), Fortran's selected_int_kind(18), loses its upper half in external32. The write and the
#   read succeed. MPI_Pack_external does the same.
# Found by: the independent test of the fixes to MPI, by a model.
# Kind: lost data
# Takes: plain use
# Promise: The brief, promise 4: no success unless it really succeeded. MPI-3.1, 17.1.9: with a range of 10 to 18 digits, it has 8 bytes in external32.
# Cause: It is inherited. Open MPI makes that type from a long, which its converter cuts to 4 bytes. `shrinks_in_external32` in
#   src/mpi/io/external_types.cpp takes it for one too.
# Fix: Have that type made of OPAL_DATATYPE_INT8, as MPI_INTEGER8 is.
# Seen: 10 of 10 runs. The control, with MPI_INTEGER8: 0 of 3.
. "$(dirname "$0")/../../lib.sh"
on_both_transports
mpi_program ranks.c
said=$(timeout -k 2 20 "$orrery" run --mpi-transport "$TRANSPORT" --machines 1 --ranks-per-machine 1 -- "$work/ranks" "$work/file" < /dev/null)
echo "$said"
grep -q ^wrong <<< "$said" && broken "the integer came back changed, with no error"
(($(grep -c ^right <<< "$said") == 2)) || cannot "the job did not finish"
held "the integer came back unchanged"
