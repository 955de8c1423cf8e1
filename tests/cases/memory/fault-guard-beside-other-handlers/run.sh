#!/usr/bin/env bash
# Bug: Under valgrind, the fault guard took its own fault for the program's, so a bad buffer crashed. The other tools that handle SIGSEGV are tried too.
# Promise: docs/api.md: a bad buffer gives `bad_buffer`, and every other fault goes to the handler that was there before.
# Cause: Valgrind reports a fault in a routine's first instruction at the caller's address.
. "$(dirname "$0")/../../lib.sh"
for tool in valgrind gfortran mpicc.openmpi; do command -v $tool > /dev/null || lacks "$tool"; done
library=(-g -O1 -fno-omit-frame-pointer -I"$checkout/include" -L"$build/lib" -lorrery "-Wl,-rpath,$build/lib")
cd "$work" || cannot "no folder"
{
  gcc "$here/faults.c" "${library[@]}" -o plain &&
    gcc "$here/faults.c" -fsanitize=address "${library[@]}" -o address &&
    gcc "$here/faults.c" -fsanitize=thread "${library[@]}" -o thread &&
    gfortran "$here/main.f90" "$here/faults.c" -DWITH_FORTRAN "${library[@]}" -o fortran &&
    mpicc.openmpi "$here/faults.c" -DWITH_MPI "${library[@]}" -o mpi
} || cannot "the programs do not compile"

# try WORDS COMMAND...: the crash must be reported in those words.
try() {
  ORRERY_ALLOCATOR_BYTES=1G timeout -k 2 100 "$orrery" run -- "${@:2}" < /dev/null > said 2>&1
  grep -q '^both were refused' said || { cat said; broken "${*:2}: the bad buffers were not refused"; }
  grep -q "$1" said || { cat said; broken "${*:2}: the crash was not reported with '$1'"; }
}
try 'killed by SIGSEGV' ./plain
try 'Process terminating with default action of signal 11' valgrind --vgdb=no ./plain
try 'SUMMARY: AddressSanitizer: SEGV .* in post_and_crash' ./address
try 'SUMMARY: ThreadSanitizer: SEGV .* in post_and_crash' ./thread
try 'Backtrace for this error' ./fortran
try 'Process received signal' ./mpi
held "beside five tools, bad buffers were refused and the program's own crash was reported"
