#!/bin/bash
# Bug: Behind `su - user -c 'cd folder; ./app'`, each rank of an MPICH program ran as a world of one, and the job ended with 0.
#   This also checks that the search beyond the launcher's descendants blames no MPI program that only feeds a job.
# Found by: the independent test of the operator's tools, by a model.
# Kind: wrong answer
# Takes: plain use
# Promise: docs/running.md: "The launcher looks for such a process ... and stops the job with the reason".
# Cause: The search needed the program's file, and can't see the working folder of another user's process.
. "$(dirname "$0")/../../lib.sh"
. "$here/../mpi-ranks-run-alone-behind-a-wrapper-that-clears-the-environment/jobs.sh"

on 0 $clear "$work/mpich" short | on 0 timeout -k 5 90 "$orrery" run --machines 2 -- cat || broken "a job failed for the step before it in a pipeline"
mkfifo "$work/input"
on 0 $clear "$work/mpich" short > "$work/input" &
accepted -- sh -c "[ \$ORRERY_RANK != 0 ] || cat $work/input; exec $work/mpich short"

without_the_right_to_trace
# shellcheck disable=SC2034 # `refused` uses it.
reason="has changed the user"
refused -- $other_user $clear sh -c "cd $work; ./mpich"
held "no rank ran alone, and no sound job was stopped"
