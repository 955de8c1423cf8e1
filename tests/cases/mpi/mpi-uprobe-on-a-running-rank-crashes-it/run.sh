#!/bin/bash
# Bug: A uprobe is set after MPI_Init, as by `bpftrace -p`, on a function whose entry Orrery has changed. The rank dies in its next such call.
# Found by: the work on uprobes that are there from the start, by a model.
# Promise: docs/mpi.md: `orrery run` "starts an Open MPI program unchanged".
# Cause: The kernel runs the first instruction that the file has, and goes on in the midst of the jump.
#   With CONTROL=1 the uprobe is on MPI_Barrier, which is as Open MPI has it.
. "$(dirname "$0")/../../lib.sh"
mpi_program ../mpi-uprobe-in-waitany-crashes-the-rank/case.c -w
functions="PMPI_Waitany PMPI_Allreduce"
[ -z "${CONTROL:-}" ] || functions=PMPI_Barrier
for function in $functions; do
  said=$(timeout -k 2 50 "$orrery" run -- "$work/case" "$function" late 2> "$work/job" < /dev/null | xargs)
  [[ $said != refused* ]] || lacks "uprobes, or the right to use them"
  [ "$said" = "probed 1" ] || broken "$function: $said: $(tail -n 1 "$work/job")"
done
held "the rank ran, and its calls were counted"
