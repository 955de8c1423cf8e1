#!/bin/bash
# Expected: With a container's /dev/shm of 64 MB, the second of two shared windows of 40 MB is refused with MPI_ERR_NO_MEM, or both can be filled.
# Happens: Both are made, and the rank dies of SIGBUS as it fills the second. Open MPI's own component does the same.
# Cause: has_room (src/mpi/osc/memory.cpp) is there to prevent that bus error, but the files are sparse, so the first takes no room until it is used.
. "$(dirname "$0")/../../lib.sh"
on_both_transports
mpi_program tables.c
unshare --mount true || lacks "mount namespaces"
hosts 1
unset ORRERY_SECRET
on 0 unshare --mount sh -c 'mount -t tmpfs -o size=64m tmpfs /dev/shm && exec "$@"' - \
  timeout -k 5 30 "$orrery" run --mpi-transport "$TRANSPORT" --ranks-per-machine 2 -- "$work/tables" > "$work/said" 2>&1 < /dev/null
status=$?
((status == 0)) && held "$(grep '^filled' "$work/said") of 2 windows"
tail -1 "$work/said"
broken "the job ended with $status"
