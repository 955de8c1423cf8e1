#!/bin/bash
# Bug: Over Orrery, on a file that needs locks, a write to a full disk succeeds, with a short count or one of 0.
# Promise: Contract: no false success.
# Cause: Nonblocking writes of such a file are made by Open MPI's blocking one, which ignores the system's error.
# Open MPI's parameter fs_ufs_lock_algorithm stands in for the file system: 2 locks as on NFS, and 3 locks ranges.
. "$(dirname "$0")/../../lib.sh"
mpi_program full.c -w
for locks in 2 3; do
  said=$(OMPI_MCA_fs_ufs_lock_algorithm=$locks OMPI_MCA_mpi_yield_when_idle=1 timeout -k 2 60 "$orrery" run --mpi-transport orrery --machines 1 \
    --ranks-per-machine 1 -- "$work/full" "$work/file-$locks" 2> "$work/job" < /dev/null) || { cat "$work/job"; broken "the job failed"; }
  [ "$said" = "0 false successes and 0 false failures" ] || broken "with locks $locks there were $said"
done
held "all 24 writes that did not fit failed"
