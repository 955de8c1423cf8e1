#!/bin/bash
# Bug: A rank that runs one instruction at a time never gets through a put into a neighbour's allocated window. With CONTROL=1 it runs freely.
# Found by: a review of the windows, by a model.
# Promise: docs/mpi.md: `orrery run` starts "an Open MPI program unchanged".
# Cause: The store is in a restartable sequence (src/mpi/osc/gate.cpp), which each trap sends back to its start.
. "$(dirname "$0")/../../lib.sh"
[ "$(uname -m)" = x86_64 ] || lacks "an x86-64 processor"
mpi_program steps.c
said=$(timeout -k 2 120 "$orrery" run --ranks-per-machine 2 -- "$work/steps" 2> "$work/job" < /dev/null)
[ "$said" != stuck ] || broken "the put had not ended after 200,000 steps"
[ "$said" = through ] || cannot "the job failed otherwise: $(cat "$work/job")"
held "the put ended"
