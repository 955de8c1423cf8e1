#!/bin/bash
# Bug: With no fault, opening a file of a long name again sets back the shared pointer of its first handle, whose next write overwrites the file's start.
# Promise: docs/mpi.md: "Each handle also has a shared pointer of its own". Contract: no wrong answers.
# Cause: keep_pointer_apart (src/mpi/io/shared_pointer.cpp) lengthens the side file's name, and ignores ENAMETOOLONG. With CONTROL=1 the names are shorter.
. "$(dirname "$0")/../../lib.sh"
on_both_transports
mpi_program ../../common/two-files/twice.c -w
orrery=$(realpath "$orrery")
cd "$work"
wrong=
# Which lengths go wrong depends on the digits of a process id. Open MPI refuses longer names.
for length in {236..242}; do
  name=$(printf "%0$((length - ${CONTROL:-0} * 20))d" 0)
  OMPI_MCA_mpi_yield_when_idle=1 timeout -k 2 60 "$orrery" run --mpi-transport "$TRANSPORT" --ranks-per-machine 2 -- ./twice "$name" "$name" > job 2>&1 < /dev/null ||
    { ended_by_itself $?; continue; }
  [ "$(< "$name")" = AaBb ] || wrong+=" $length"
done
[ -z "$wrong" ] || broken "every call succeeded, and the files are wrong whose names have these lengths:$wrong"
held "no file was overwritten"
