#!/bin/bash
# Bug: One rank holds a lock of its own on a file until another, on another machine, has written to it in atomic mode. If no file can be made
#   in that file's folder, the working folder or the home folder, the write waits for ever. Under a plain mpirun it ends, as that takes no lock, and so is not atomic.
# Promise: docs/mpi.md: `orrery run` starts "an Open MPI program unchanged".
# Cause: Without a side file, only the lock on the data keeps the ranks apart. With CONTROL=1 the rank takes no lock.
# Fix: The locks of an empty window keep them apart.
. "$(dirname "$0")/../../lib.sh"
on_both_transports
mpi_program ../mpi-atomic-write-waits-for-another-ranks-own-lock/case.c -w
# Not even root can make a file in these folders.
cd /proc || cannot "there is no /proc"
export HOME=/proc
exec 9> "$work/file"
said=$(timeout -k 2 60 "$orrery" run --mpi-transport "$TRANSPORT" --machines 2 -- "$work/case" "/proc/$$/fd/9" ${CONTROL:+control} 2> "$work/job" < /dev/null | xargs)
[[ $said == locked* ]] || cannot "the job did not start: $(cat "$work/job")"
[ "$said" = "locked written" ] || broken "the write had not ended after 10 s"
mpi_program ../mpi-atomic-write-waits-for-another-ranks-own-lock/apart.c -w -rdynamic
said=$(timeout -k 2 60 "$orrery" run --mpi-transport "$TRANSPORT" --machines 3 -- "$work/apart" "/proc/$$/fd/9" "$work/signal" 2> "$work/job" < /dev/null | xargs)
[ "$said" = "apart apart apart apart apart apart apart" ] || { cat "$work/job"; broken "the accesses under the program's locks were: $said"; }
held "the write ended, and the accesses stayed atomic"
