#!/bin/bash
# Bug: MPI_Cart_map and MPI_Graph_map give ranks 2 and 3 the places 2 and 3 in a topology of two, and not MPI_UNDEFINED. A plain mpirun does so too.
# Found by: the independent test of the clients and connectors, by a model.
# Kind: wrong answer
# Takes: plain use
# Promise: Right answers under orrery run (row P1), which is implied. By MPI-3.1, 7.5.8, a process that is not in the topology gets MPI_UNDEFINED.
# Cause: Inferred: for a communicator without a topology, Open MPI's two calls give the caller's rank and ask no component, so src/mpi/topo never sees them.
# Fix: Redirect both calls.
# Seen: 5 of 5 runs. The control: 0 of 3.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
size=2
[ -z "${CONTROL:-}" ] || size=4
timeout -k 2 40 "$orrery" run --machines 2 --ranks-per-machine 2 -- "$work/ranks" $size < /dev/null > "$work/out"
cat "$work/out"
wrong=$(grep -c '^wrong' "$work/out")
((wrong == 0)) || broken "$wrong places lie outside their topology"
[ "$(grep -c '^looked' "$work/out")" = 4 ] || cannot "the job did not finish"
held "no place lies outside its topology"
