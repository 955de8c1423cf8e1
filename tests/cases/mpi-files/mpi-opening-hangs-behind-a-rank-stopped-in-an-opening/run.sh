#!/bin/bash
# Bug: Over Orrery, a rank is stopped within MPI_File_open. The survivors get their error, make a communicator of their own, and open the file on that.
#   That opening hangs for as long as the stop lasts, on any file system.
# Promise: docs/mpi.md, After a loss: survivors go on (P22, P29). Contract 4: "It never hangs".
# Cause: In each opening, Open MPI's component 'lockedfile' tries locks on NAME.locktest.RANK with F_SETLKW. A survivor now has the stopped rank's number.
#   With CONTROL=1 the stop comes just before that lock.
. "$(dirname "$0")/../../lib.sh"
mpi_program opening.c -w -rdynamic
said=$(OMPI_MCA_mpi_yield_when_idle=1 timeout -k 2 60 "$orrery" run --mpi-transport orrery --on-failure continue --machines 3 --ranks-per-machine 1 \
  -- "$work/opening" "$work/file" ${CONTROL:+control} 2> "$work/job" < /dev/null | xargs)
[ "$said" = "succeeded succeeded" ] || broken "the survivors said: $said"
held "the survivors said: $said"
