#!/usr/bin/env bash
# Bug: None has shown. Over 64 members, MPI_Dist_graph_create hands the edges out in another way, which must give the same neighbours.
# Found by: the work on the links of a graph, by a model.
# Kind: wrong answer
# Takes: plain use
. "$(dirname "$0")/../../lib.sh"
on_both_transports
mpi_program ranks.c
export OMPI_MCA_mpi_yield_when_idle=1
wrong=$(timeout 90 "$orrery" run --mpi-transport "$TRANSPORT" --machines 3 --ranks-per-machine 22 -- "$work/ranks" 2> "$work/errors" < /dev/null)
[ "$wrong" ] || cannot "the job did not finish: $(tail -n 1 "$work/errors")"
((wrong == 0)) || broken "$wrong edges were wrong"
held "all 66 ranks had their edges"
