#!/bin/bash
# Bug: Over Orrery, once any rank has been stopped, a survivor's call on a file fails if another survivor keeps the lock from it for 2 s.
# Promise: docs/mpi.md, After a loss: the other calls on a file go on working (P29). Contract 4: "Peers that were not involved carry on throughout".
# Cause: A lock's holder could not be named, so after a stop any lock that lasted was taken for the lost rank's.
# Open MPI's parameter fs_ufs_lock_algorithm stands in for the file system: 2 locks as on NFS, and 3 locks ranges.
. "$(dirname "$0")/../../lib.sh"
mpi_program survivors.c -w -rdynamic

# try LOCKS CALL STOP: prints what rank 0 said.
try() {
  echo "$2 with locks $1, and a rank stopped $3: $(OMPI_MCA_fs_ufs_lock_algorithm=$1 OMPI_MCA_mpi_yield_when_idle=1 timeout -k 2 90 "$orrery" run \
    --mpi-transport orrery --on-failure continue --machines 3 --ranks-per-machine 1 -- "$work/survivors" "$work/file-$1-$2-$3" "$2" "$3" < /dev/null 2> /dev/null)"
}
for each in "2 data idle" "1 pointer idle" "3 data elsewhere" "2 data waiting"; do try $each > "$work/said-$each" & done
wait
cat "$work"/said-*
wrong=$(cat "$work"/said-* | grep -cv ': succeeded$')
((wrong == 0)) || broken "$wrong of 4 calls behind a survivor's lock did not succeed"
held "all 4 calls waited for the survivor"
