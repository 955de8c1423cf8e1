#!/bin/bash
# Bug: A rank that begins to run one instruction at a time amid an accumulate never gets through it. With CONTROL=1 it runs freely.
# Found by: a review of the windows, by a model.
# Promise: docs/mpi.md: `orrery run` starts "an Open MPI program unchanged", and accumulates are atomic.
# Cause: As in mpi-single-steps-never-get-through-a-put. Here each element must also be added exactly once.
. "$(dirname "$0")/../../lib.sh"
[ "$(uname -m)" = x86_64 ] || lacks "an x86-64 processor"
mpi_program steps.c
said=$(timeout -k 2 120 "$orrery" run --ranks-per-machine 2 -- "$work/steps" 2> "$work/job" < /dev/null)
[ "$said" != stuck ] || broken "the accumulates had not ended after a million steps"
[ "$said" != wrong ] || broken "an element or a fetched value was wrong"
[ "$said" = through ] || cannot "the job failed otherwise: $(cat "$work/job")"
held "each element was added once"
