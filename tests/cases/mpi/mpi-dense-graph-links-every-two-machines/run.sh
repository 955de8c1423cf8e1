#!/bin/bash
# Bug: Among over 64 machines, MPI_Dist_graph_create links every two if the graph has over 128 edges for each rank. With CONTROL=1 it has 2.
# Found by: the work on the links of a graph, by a model.
# Promise: docs/scale.md: "Above 64 machines, a machine's links, idle datagrams and cost for one loss grow logarithmically."
# Cause: src/mpi/pml/topologies.cpp handed such a graph's edges out by all-to-alls.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.cpp -std=c++20 -I"$checkout/include" -L"$build/lib" -lorrery -Wl,-rpath,"$build/lib"
machines=70
read -r wrong links < <(timeout 90 "$orrery" run --machines $machines -- "$work/ranks" 2> "$work/errors" < /dev/null | tail -n 1)
[ "${links:-}" ] || cannot "the job did not finish: $(tail -n 1 "$work/errors")"
((wrong == 0)) || broken "$wrong edges were wrong"
((links <= machines / 2)) || broken "among $machines machines, each had $links links"
held "among $machines machines, each had $links links"
