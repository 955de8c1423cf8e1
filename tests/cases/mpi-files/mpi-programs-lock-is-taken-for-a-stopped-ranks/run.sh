#!/bin/bash
# Bug: A rank is stopped. A write on a communicator that has lost nobody then fails after 2 s, because a survivor has locked the whole file
#   with lockf. Open MPI's parameter fs_ufs_lock_algorithm stands in for NFS. With CONTROL=1 no rank is lost.
# Found by: a review of the file locks, by a model.
# Promise: docs/mpi.md, After a loss: a communicator that has lost nobody doesn't fail (P22, P29).
# Cause: That lock covers the bytes at which each rank marks its locks, and was taken for the lost rank's mark.
. "$(dirname "$0")/../../lib.sh"
mpi_program ../mpi-programs-lock-is-taken-for-a-dead-ranks/case.c
signal=$(kill -l STOP)
[ -z "${CONTROL:-}" ] || signal=0
said=$(OMPI_MCA_fs_ufs_lock_algorithm=2 timeout -k 2 60 "$orrery" run --mpi-transport orrery --on-failure continue --machines 3 \
  -- "$work/case" "$work/file" "$signal" 2> "$work/job" < /dev/null)
[ "$said" != failed ] || broken "the write failed behind a survivor's lock"
[ "$said" = succeeded ] || cannot "the job failed otherwise: $(cat "$work/job")"
mpi_program ../mpi-unnamed-lock-is-taken-for-a-stopped-ranks/holders.c
said=$(OMPI_MCA_fs_ufs_lock_algorithm=2 timeout -k 2 60 "$orrery" run --mpi-transport orrery --on-failure continue --machines 3 \
  -- "$work/holders" "$work/file" 2 process 2> "$work/job" < /dev/null)
[ "$said" = failed ] || broken "the write did not fail behind the stopped rank's own lock: $said"
held "the write waited for the survivor, and not for the stopped rank"
