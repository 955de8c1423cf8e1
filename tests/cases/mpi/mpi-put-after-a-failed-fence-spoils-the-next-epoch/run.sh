#!/bin/bash
# Bug: A fence fails for a dead rank, and so does a put to that rank. The program goes on with locks on a survivor. There MPI_Win_flush_all and
#   MPI_Win_unlock_all fail.
# Promise: docs/mpi.md, Windows: "the survivors go on among themselves". Contract 4: peers that were not involved carry on.
# Cause: The put's error was also kept for the end of its epoch, which only another fence would have ended (Window::access).
. "$(dirname "$0")/../../lib.sh"
mpi_program fence.c
for path in open-mpi orrery; do
  OMPI_MCA_mpi_yield_when_idle=1 timeout -k 2 60 "$orrery" run --mpi-transport $path --on-failure continue --machines 3 --ranks-per-machine 1 \
    -- "$work/fence" "$work/over-$path" < /dev/null
done > "$work/out" 2>&1
cat "$work/out"
(($(grep -c "^survivors" "$work/out") == 8)) || cannot "a job did not finish"
(($(grep -c "^the dead: fence 16 put 16" "$work/out") == 8)) || broken "a fence or a put that needed the dead rank did not fail with MPI_ERR_OTHER"
good=$(grep -c "^survivors: 0" "$work/out")
((good == 8)) || broken "$((8 - good)) of 8 epochs between survivors had an error"
held "the survivors went on"
