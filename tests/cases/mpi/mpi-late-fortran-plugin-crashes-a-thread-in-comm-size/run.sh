#!/bin/bash
# Bug: A program loads Fortran code after MPI_Init and calls it, while another thread is in MPI_Comm_size. That thread dies of SIGSEGV at MPI_Comm_size+5.
#   With one or two threads that call it in a loop, and no signal, that took about 50 jobs. To show it each time, this case holds 400 threads at
#   random instructions, as the scheduler does. It is right at d9f7d175.
# Found by: the independent test of the fixes to MPI, by a model.
# Kind: crash
# Takes: plain use
# Promise: docs/mpi.md: `orrery run` "starts an Open MPI program unchanged".
# Cause: Since bbcf037d, `wrap_bindings` in src/mpi/hook/fortran.cpp puts a jump into PMPI_Comm_size when it first finds the bindings, which may be long
#   after MPI_Init. A thread that is within the replaced instructions goes on in the midst of the jump. MPI_Init could wrap that function instead.
#   With CONTROL=1 the plugin is loaded before MPI_Init.
. "$(dirname "$0")/../../lib.sh"
command -v gfortran > /dev/null || lacks "gfortran"
on_both_transports
mpi_program case.c -pthread
mpif90 -shared -fPIC "$here/plugin.f90" -o "$work/plugin.so" || cannot "plugin.f90 does not compile"
for job in 1 2 3 4 5 6; do
  timeout -k 2 9 "$orrery" run --machines 1 --ranks-per-machine 2 --mpi-transport "$TRANSPORT" -- "$work/case" "$work/plugin.so" ${CONTROL:+early} \
    > "$work/job" 2>&1 < /dev/null
  status=$?
  ((status < 128)) || broken "job $job crashed: $(grep -m1 -o 'killed by SIG[A-Z]*' "$work/job") $(grep -m1 -o 'MPI_Comm_size+0x[0-9a-f]*' "$work/job")"
  ((status == 0)) || cannot "the status is $status: $(cat "$work/job")"
done
held "6 jobs ended with 0"
