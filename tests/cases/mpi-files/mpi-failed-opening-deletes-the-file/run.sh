#!/bin/bash
# Bug: MPI_File_open with MPI_MODE_EXCL and MPI_MODE_DELETE_ON_CLOSE fails because the file exists, and deletes that file.
# Found by: the work on members whose modes differ, by a model.
# Promise: Bad input gets a clear error, and nothing is lost.
# Cause: Open MPI closes the handle of a failed opening like any other.
. "$(dirname "$0")/../../lib.sh"
on_both_transports
mpi_program case.c
echo precious > "$work/file"
timeout -k 2 60 "$orrery" run --mpi-transport "$TRANSPORT" --machines 2 -- "$work/case" "$work/file" > "$work/job" 2>&1 < /dev/null
(($(grep -c ^refused "$work/job") == 2)) || broken "the opening was not refused at both ranks: $(cat "$work/job")"
grep -qs precious "$work/file" || broken "the file is gone"
held "the file is as it was"
