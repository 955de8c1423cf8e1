#!/bin/bash
# Bug: A rank is stopped. A write on a communicator that has lost nobody then fails after 2 s, because a survivor has locked the whole file in a way that
#   names no holder. A lock of an open file stands in for one of another host. With CONTROL=1 it is a lock of the process.
# Found by: a review of the file locks, by a model.
# Promise: docs/mpi.md, After a loss: a communicator that has lost nobody doesn't fail (P22, P29).
# Cause: That lock covers the bytes at which each rank marks its locks, and may as well be the lost rank's.
. "$(dirname "$0")/../../lib.sh"
mpi_program holders.c
kind=handle
[ -z "${CONTROL:-}" ] || kind=process
said=$(OMPI_MCA_fs_ufs_lock_algorithm=2 timeout -k 2 60 "$orrery" run --mpi-transport orrery --on-failure continue --machines 3 \
  -- "$work/holders" "$work/file" 0 $kind 2> "$work/job" < /dev/null)
[ "$said" != failed ] || broken "the write failed behind a survivor's lock"
[ "$said" = succeeded ] || cannot "the job failed otherwise: $(cat "$work/job")"
held "the write waited for the survivor"
