#!/bin/bash
# Bug: A communicator has had 64 persistent collectives, freed ones included. After a rank's death, MPI_Startall of a later persistent allreduce
#   succeeds, and its wait hangs at every survivor.
# Found by: the independent test of the clients, by a model.
# Promise: docs/contract.md, 4: an operation that involves a crashed peer "completes with an error within 5 seconds. It never hangs" (rows B12, P20, P28).
# Cause: Past its spare contexts, `choose` in src/mpi/coll/routing.cpp leaves barriers and predefined reductions to Open MPI's libnbc. `begin` in
#   src/mpi/pml/calls.cpp refuses a collective's message at once after a loss. libnbc then returns from its start with the request active, and never
#   completes it. MPI_Startall drops that error. MPI_Start returns it, but MPI_Finalize then reports the loss again.
#   With CONTROL=1 the allreduce is the 64th.
. "$(dirname "$0")/../../lib.sh"
mpi_program case.c -w
earlier=64
[ -z "${CONTROL:-}" ] || earlier=63
timeout -k 2 60 "$orrery" run --on-failure continue --machines 3 --ranks-per-machine 1 -- "$work/case" $earlier startall > "$work/said" 2>&1 < /dev/null
count() { grep -c "^$1" "$work/said"; }
[ "$(count ready)" = 3 ] || cannot "the job did not start: $(cat "$work/said")"
[ "$(count failed)" = 2 ] || broken "$(count failed) of 2 survivors got an error, and $(count stuck) still waited after 15 s"
held "both survivors got an error"
