#!/bin/bash
# Bug: A daemon starts an MPI program for each rank, and relays its output, as behind `docker run` or `ssh`. Each rank runs as a world of one, and the
#   job ends with 0, as it does under mpirun.
# Found by: the author of the search for singletons, a model.
# Kind: wrong answer
# Takes: a wrapper that passes on neither the rank's environment nor any of its descriptors
# Promise: A correct MPI program gets right answers under `orrery run`. (P1)
# Cause: Nothing that the launcher can see ties the process to the job.
. "$(dirname "$0")/../../lib.sh"
. "$here/../mpi-ranks-run-alone-behind-a-wrapper-that-clears-the-environment/jobs.sh"
for rank in 0 1 2 3; do
  mkfifo "$work/output$rank"
  on 0 $clear sh -c "$work/mpich short | cat" > "$work/output$rank" &
done
job -- sh -c "cat $work/output\$ORRERY_RANK"
((status == 0)) && grep -aq 'in a world of 1$' "$work/said" && broken "the ranks ran alone, and the status was 0"
held "no rank ran alone"
