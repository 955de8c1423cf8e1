#!/bin/bash
# Bug: A program loads Fortran code after MPI_Init and hands it a communicator with MPI_Comm_c2f, while another thread polls with a handle from
#   MPI_Comm_f2c. In most jobs a rank then dies of SIGSEGV in a wait or test of Fortran's. It is right at d9f7d175.
# Found by: the independent test of the fixes to MPI, by a model.
# Kind: crash
# Takes: plain use
# Promise: docs/mpi.md: `orrery run` "starts an Open MPI program unchanged".
# Cause: Since bbcf037d. `look_for_bindings` in src/mpi/hook/fortran.cpp is a generic lambda, so each of the four wrapped functions has a mutex of its
#   own. Both threads run `wrap_bindings`, and the second takes an entry that already jumps to the wrapper for the original. The wrapper then calls
#   itself until the stack ends.
#   With CONTROL=1 the main thread passes a handle that it has converted earlier, so both threads notice the bindings in MPI_Comm_f2c.
. "$(dirname "$0")/../../lib.sh"
command -v gfortran > /dev/null || lacks "gfortran"
on_both_transports
mpi_program case.c -pthread
mpif90 -shared -fPIC "$here/plugin.f90" -o "$work/plugin.so" || cannot "plugin.f90 does not compile"
for _ in 1 2 3 4 5 6; do
  timeout -k 2 9 "$orrery" run --machines 1 --ranks-per-machine 2 --mpi-transport "$TRANSPORT" -- "$work/case" "$work/plugin.so" ${CONTROL:+saved} \
    > "$work/job" 2>&1 < /dev/null
  status=$?
  ((status < 128)) || broken "a rank was $(grep -m1 -o 'killed by SIG[A-Z]*' "$work/job")"
  ((status == 0)) || cannot "the status is $status: $(cat "$work/job")"
done
held "6 jobs ended with 0"
