#!/bin/bash
# Bug: Over Orrery, a rank is stopped while it writes to a file on NFS. The survivors get their error, make a communicator of their own, and open the file
#   again on that. Their writes then hang for as long as the stop lasts.
# Promise: docs/mpi.md, After a loss: survivors go on (P22, P29). Contract 4: "It never hangs".
# Cause: may_be_a_lost_ranks (src/mpi/io/file_lock.cpp) asked only about the members of this handle's communicator, and the lock is the file's.
# Open MPI's parameter fs_ufs_lock_algorithm stands in for NFS.
. "$(dirname "$0")/../../lib.sh"
mpi_program reopen.c -w -rdynamic

# try MANNER: leaves what the survivors said in $work/MANNER.
try() {
  OMPI_MCA_fs_ufs_lock_algorithm=2 OMPI_MCA_mpi_yield_when_idle=1 timeout -k 2 90 "$orrery" run --mpi-transport orrery --on-failure continue \
    --machines 3 --ranks-per-machine 1 -- "$work/reopen" "$work/file-$1" "$1" 2> /dev/null < /dev/null | xargs > "$work/$1"
}
for manner in data pointer new; do try $manner & done
wait
[ "$(< "$work/data")" = "failed failed" ] || broken "at the locked file the survivors said: $(< "$work/data")"
[ "$(< "$work/new")" = "succeeded succeeded" ] || broken "at a new file the survivors said: $(< "$work/new")"
[ "$(< "$work/pointer")" = "succeeded succeeded" ] || broken "after a lock on the old pointer the survivors said: $(< "$work/pointer")"
held "both survivors got an error within 5 s, had a new pointer, and waited for each other at a new file"
