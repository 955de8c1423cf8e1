#!/bin/bash
# Bug: A member's death is known before its locks are released. The last survivor then leaves a file with MPI_MODE_DELETE_ON_CLOSE, if that is on NFS.
#   Open MPI's parameter fs_ufs_lock_algorithm stands in for that, and a child for a slow exit. With CONTROL=1 there is no child.
# Found by: a rare failure of mpi-delete-on-close-leaves-its-file-after-a-loss on a busy host.
# Promise: docs/mpi.md, Files: after a loss, "On NFS the last member to close deletes it."
# Cause: src/mpi/sharedfp/shared_pointer.cpp took any lock on the side file for that of a member which has yet to close.
. "$(dirname "$0")/../../lib.sh"
mpi_program case.c
said=$(OMPI_MCA_fs_ufs_lock_algorithm=2 timeout -k 2 60 "$orrery" run --on-failure continue --mpi-transport orrery --machines 3 -- \
  "$work/case" "$work/scratch" 2> "$work/job" < /dev/null)
[ "$said" != there ] || broken "the file was left"
[ "$said" = gone ] || cannot "the job failed otherwise: $(cat "$work/job")"
held "the last survivor deleted the file"
