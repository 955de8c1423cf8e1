#!/bin/bash
# Bug: Over Orrery, a rank dies while the others are in MPI_Dist_graph_create. A survivor then spins in that call for ever.
# Promise: P20: "collectives, also those that make communicators, fail at every member within 5 s of a loss". Contract 4: "It never hangs".
# Cause: Open MPI's mca_topo_base_dist_graph_distribute receives its edges in a loop until it has them all, and ignores the receive's error.
#   Orrery's receive fails at once with a count of 0 (src/mpi/pml/calls.cpp), so the loop never ends.
# The death must fall into that exchange, so twelve jobs try. With CONTROL=1 they call MPI_Dist_graph_create_adjacent, and the case passes.
. "$(dirname "$0")/../../lib.sh"
mpi_program graph.c -w -pthread
for ((try = 0; try < 12; ++try)); do
  OMPI_MCA_mpi_yield_when_idle=1 timeout -k 2 20 "$orrery" run --mpi-transport orrery --on-failure continue --machines 2 --ranks-per-machine 2 \
    -- "$work/graph" $((100000 + 7013 * try)) ${CONTROL:+control} < /dev/null > "$work/out$try" 2>&1 &
  sleep 0.7
done
wait
grep -h "^rank" "$work"/out* | sed 's/^rank [0-9]* \(([0-9]*) \)\?//' | sort | uniq -c
hung=$(grep -l "still waits" "$work"/out* | wc -l)
((hung == 0)) || broken "in $hung of 12 jobs a survivor was still in the call 7 s after the death"
(($(cat "$work"/out* | grep -c "got an error") == 36)) || cannot "not every survivor reported"
held "all 36 survivors got an error"
