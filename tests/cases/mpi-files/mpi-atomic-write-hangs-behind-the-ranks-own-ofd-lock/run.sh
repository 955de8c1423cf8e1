#!/bin/bash
# Bug: A rank locks a file with fcntl(F_OFD_SETLK), and then writes to it in atomic mode. The write never ends. Under plain mpirun it does.
# Promise: docs/mpi.md, Files: the lock of atomic mode "leaves the rank's own `fcntl` locks as they were". (P1, P14)
# Cause: find_own_obstacle in src/mpi/io/file_lock.cpp knew the rank's locks by l_pid, which is -1 for this kind.
#   With CONTROL=1 the rank uses F_SETLK.
. "$(dirname "$0")/../../lib.sh"
mpi_program own.c -w
mpi_program kept.c -w -rdynamic
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1
# Open MPI 5 hangs behind this kind of lock itself, so the program is tried under mpirun with the other kind.
[ "$(timeout 60 mpirun.openmpi --bind-to none -n 1 "$work/own" "$work/file" control)" = written ] || cannot "the write did not end under mpirun"
for path in "--mpi-transport open-mpi" "--mpi-transport orrery"; do
  said=$(timeout -k 2 60 "$orrery" run $path --machines 1 --ranks-per-machine 1 -- "$work/own" "$work/file" ${CONTROL:+control} 2> /dev/null < /dev/null)
  [ "$said" = written ] || broken "with $path, the write gave: ${said:-nothing within 60 s}"
done
said=$(timeout -k 2 60 "$orrery" run --mpi-transport open-mpi --machines 1 --ranks-per-machine 1 -- "$work/kept" "$work/file" 2> /dev/null < /dev/null | xargs)
[ "$said" = "wwwwwwww -rr-ww-- wwwwwwww rrrrrrrr wwwwwwww wwwwwwww failed rrrrrrrr failed rrrrrrrr" ] || broken "the locks during and after each write were: $said"
held "all writes ended, and left the program's locks as they were"
