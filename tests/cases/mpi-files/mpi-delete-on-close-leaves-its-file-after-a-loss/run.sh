#!/bin/bash
# Bug: After a member's death, MPI_File_close leaves a file that was opened with MPI_MODE_DELETE_ON_CLOSE. It also leaves every file's descriptor open.
# Found by: the independent test of the clients, by a model, as a lead.
# Promise: docs/mpi.md, Files: after a loss `MPI_File_close` still closes the file, and deletes it if that was asked for.
# Cause: Open MPI's close returns at once if its barrier fails.
# Open MPI's parameter fs_ufs_lock_algorithm stands in for the file system: 0 is a local one, and 2 locks as on NFS.
. "$(dirname "$0")/../../lib.sh"
mpi_program case.c
try() {
  local locks=$1 wanted=$2; shift 2
  said=$(OMPI_MCA_fs_ufs_lock_algorithm=$locks timeout -k 2 60 "$orrery" run --on-failure continue --mpi-transport orrery "$@" -- \
    "$work/case" "$(mktemp -d -p "$work")/scratch" 2> "$work/job" < /dev/null | xargs)
  [ "$said" ] || cannot "the job did not run: $(cat "$work/job")"
  [ "$said" = "$wanted" ] || broken "with locks $locks and $*, the file was: $said"
}
try 0 "closed gone there" --machines 3
try 0 "closed gone there" --ranks-per-machine 3
try 2 "closed there gone" --machines 3
held "the file was closed and deleted, and a newer one of its name was spared"
