#!/bin/bash
# Bug: If a daemon starts each rank's MPI program without the rank's environment, with its output in a named pipe, the launcher notices only on a
#   machine with two such ranks. With one on each machine, each runs as a job of its own, and the status is 0.
# Found by: the author of a related fix, a model.
# Promise: A correct MPI program gets right answers under `orrery run`.
# Cause: A named pipe counts only if two ranks of a machine each read from their own copy of the program. A single one looks like a serial tool that
#   feeds a job without MPI.
. "$(dirname "$0")/../../lib.sh"
. "$here/../mpi-ranks-run-alone-behind-a-wrapper-that-clears-the-environment/jobs.sh"
shape=(--machines 2 --ranks-per-machine 1)
[ -z "${CONTROL:-}" ] || shape=(--machines 1 --ranks-per-machine 2)
for rank in 0 1; do
  mkfifo "$work/output$rank"
  on 0 $clear "$work/mpich" short > "$work/output$rank" &
done
on 0 timeout -k 2 30 "$orrery" run "${shape[@]}" -- sh -c "cat $work/output\$ORRERY_RANK" > "$work/said" 2>&1 < /dev/null
status=$?
cat "$work/said"
((status == 0)) && grep -aq 'in a world of 1$' "$work/said" && broken "the ranks ran alone, and the status was 0"
((status < 124)) || broken "the job hung or crashed"
held "no rank ran alone unseen"
