#!/bin/bash
# Bug: A shared library calls MPI_Init in a global constructor, and a second library, which is linked against it, uses its result in a constructor of its
#   own. The second's constructors now run in the midst of MPI_Init, before the first's have ended. The job computes with 0 instead of 200 cells, and
#   its status is 0. It is right under a plain mpirun and at d9f7d175, and wrong on both transports.
# Found by: the independent test of the fixes to MPI, by a model.
# Kind: wrong answer
# Takes: plain use
# Promise: docs/mpi.md: `orrery run` "starts an Open MPI program unchanged".
# Cause: Since bbcf037d, `find_profilers` in src/mpi/exports.cpp calls dlopen with RTLD_NOLOAD on every library of the process. glibc then runs the
#   constructors that such a library has yet to run. It happens in every program without Fortran, as PMPI_Comm_c2f and PMPI_Request_c2f can't take a jump.
#   With CONTROL=1 both constructors are in one library.
. "$(dirname "$0")/../../lib.sh"
on_both_transports
cxx() { mpicxx.openmpi -DOMPI_SKIP_MPICXX -L"$work" -Wl,-rpath,"$work" "$@" || cannot "the program does not compile"; }
if [ -z "${CONTROL:-}" ]; then
  cxx -shared -fPIC "$here/environment.cpp" -o "$work/libenvironment.so"
  cxx -shared -fPIC "$here/solver.cpp" -lenvironment -o "$work/libsolver.so"
else
  cxx -shared -fPIC "$here/environment.cpp" "$here/solver.cpp" -o "$work/libsolver.so"
fi
cxx "$here/case.cpp" -lsolver -o "$work/case"
said=$(timeout -k 2 20 "$orrery" run --machines 1 --ranks-per-machine 2 --mpi-transport "$TRANSPORT" -- "$work/case" 2> "$work/job" < /dev/null | xargs)
[ -n "$said" ] || cannot "the job said nothing: $(cat "$work/job")"
[ "$said" = "200 200" ] || broken "the ranks count $said cells instead of 200"
held "both ranks count 200 cells"
