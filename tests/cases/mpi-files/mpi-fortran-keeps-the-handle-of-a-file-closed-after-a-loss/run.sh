#!/bin/bash
# Bug: After a loss, MPI_File_close fails but frees the file. In C the handle becomes MPI_FILE_NULL. In Fortran it keeps its number, which the next
#   MPI_File_open is given. So "close it unless it is null" closes that other file, and an access through the old handle goes to that file.
#   MPI_Comm_disconnect keeps its Fortran handle in the same way.
# Found by: the independent test of MPI, by a model.
# Kind: wrong answer (a handle that names another file)
# Takes: one fault
# Promise: docs/mpi.md: "After a loss, MPI_File_close fails, but still closes the file"; the mendings hold "in C and in Fortran".
# Cause: Open MPI's ompi_file_close_f and ompi_comm_disconnect_f write the handle back only after a success. Orrery's close_file (src/mpi/io/checks.cpp) and
#   disconnect (src/mpi/pml/creation.cpp) free the object whatever the outcome, and hook/fortran.cpp wraps only the waits for that.
# Control: nobody is killed.
. "$(dirname "$0")/../../lib.sh"
command -v mpif90.openmpi > /dev/null || lacks "a Fortran compiler"
mpif90.openmpi -w -ffree-line-length-none -J "$work" "$here/ranks.f90" -o "$work/ranks" || cannot "ranks.f90 does not compile"
OMPI_MCA_mpi_yield_when_idle=1 timeout -k 2 40 "$orrery" run --on-failure continue --machines 2 --ranks-per-machine 1 \
  -- "$work/ranks" "$work" "${CONTROL:-0}" < /dev/null > "$work/out" 2>&1
cat "$work/out"
said=$(grep '^close gave' "$work/out") || cannot "the job gave no verdict"
grep -qx 'the write to the rescue file gave 0' "$work/out" || broken "the old handle closed the new file; $said"
[[ $said != *"null F"* ]] || broken "$said"
held "$said"
