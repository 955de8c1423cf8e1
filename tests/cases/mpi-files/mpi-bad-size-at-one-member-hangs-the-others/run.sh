#!/bin/bash
# Bug: One member passes a negative size to MPI_File_set_size, and gets an error. The others stay in that call for as long as it makes no further call on the file.
# Found by: the independent test of the fixes to windows, links and leaves, by a model.
# Promise: docs/mpi.md, Collectives: after "a bad argument" at one member the collectives fail at every member, and so do "the collective calls on a file".
# Cause: By reading: Open MPI compares the sizes with a broadcast, and the member that differs returns after that. count_call (src/mpi/io/refusals.cpp)
#   tells the others only of a call that has begun no collective.
#   With CONTROL=1 all pass the same size.
. "$(dirname "$0")/../../lib.sh"
mpi_program case.c
size=-1
[ -z "${CONTROL:-}" ] || size=8
timeout -k 2 30 "$orrery" run --machines 3 -- "$work/case" "$work/file" $size > "$work/log" 2>&1 < /dev/null
grep -q ^ready "$work/log" || cannot "the job did not start: $(cat "$work/log")"
count=$(grep -c ^returned "$work/log")
((count == 3)) || broken "$count of 3 members had returned after 7 s"
held "all members returned"
