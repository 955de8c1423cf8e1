#!/bin/bash
# Bug: One thread loads a plugin whose global constructor calls MPI_Comm_c2f, while another thread calls that function now and then. Both wait for ever.
#   The job ends at once under a plain mpirun and at d9f7d175, and hangs on both transports.
# Found by: the independent test of the fixes to MPI, by a model.
# Kind: hang
# Takes: plain use
# Promise: docs/mpi.md: `orrery run` "starts an Open MPI program unchanged".
# Cause: Since bbcf037d, `look_for_bindings` in src/mpi/hook/fortran.cpp calls dlopen while it holds its mutex, and so waits for the dynamic linker's
#   lock. The constructor runs under that lock, and waits for the mutex. (Each of the four wrapped functions has a mutex of its own, as the lambda is
#   generic. So the mutex also doesn't keep two of them from mending at the same time.)
#   With CONTROL=1 the other thread converts no handle.
. "$(dirname "$0")/../../lib.sh"
on_both_transports
mpi_program case.c -pthread
mpicxx.openmpi -DOMPI_SKIP_MPICXX -shared -fPIC "$here/plugin.cpp" -o "$work/plugin.so" || cannot "plugin.cpp does not compile"
timeout -k 2 12 "$orrery" run --machines 1 --ranks-per-machine 2 --mpi-transport "$TRANSPORT" -- "$work/case" "$work/plugin.so" ${CONTROL:+idle} \
  > "$work/job" 2>&1 < /dev/null
status=$?
grep -q loading "$work/job" || cannot "the job did not start: $(cat "$work/job")"
((status != 124)) || broken "the plugin has not been loaded after 12 s"
((status == 0)) || cannot "the status is $status: $(cat "$work/job")"
held "the plugin was loaded"
