#!/bin/bash
# Bug: Over Orrery, a rank is stopped while it writes to a file on NFS. Every other rank's reads and writes hang for as long as the stop lasts.
#   So does MPI_File_set_view with MPI_DISPLACEMENT_CURRENT, on any file system.
# Promise: docs/mpi.md, After a loss. Contract 4: "It never hangs".
# Cause: Open MPI takes a blocking lock on the whole file for each access there, and one on the shared pointer for that view.
# Open MPI's parameter fs_ufs_lock_algorithm stands in for the file system: 2 locks as on NFS, and 3 locks ranges.
. "$(dirname "$0")/../../lib.sh"
mpi_program locks.c -w -rdynamic

# try MACHINES LOCKS CALL: prints what rank 0 said.
try() {
  echo "$3 with locks $2: $(OMPI_MCA_fs_ufs_lock_algorithm=$2 OMPI_MCA_mpi_yield_when_idle=1 timeout -k 2 60 "$orrery" run --mpi-transport orrery \
    --on-failure continue --machines "$1" --ranks-per-machine 1 -- "$work/locks" "$work/file-$2-$3" "$3" < /dev/null 2> "$work/errors-$2-$3")"
}
for each in "2 write" "2 read" "2 iwrite" "2 all" "3 write" "1 shared" "1 view"; do try 2 $each > "$work/stopped-$each" & done
try 3 2 slow > "$work/slow"
wait
(cd "$work" && grep . errors-*)
cat "$work"/stopped-* "$work/slow"
late=$(cat "$work"/stopped-* | grep -cv ': failed after [0-4]\.')
((late == 0)) || broken "$late of 7 calls did not fail within 5 s"
grep -q succeeded "$work/slow" || broken "a survivor's lock was taken for a dead rank's"
held "all 7 calls failed in time, and a survivor's lock was waited for"
