#!/bin/bash
# Bug: A rank has a uprobe on MPI_Waitany from its start, which is how perf and bpftrace count calls. It dies of SIGILL in its first such call. Under a
#   plain mpirun it runs, and the calls are counted.
# Found by: the independent test of the clients and connectors, by a model.
# Kind: crash
# Takes: a profiler
# Promise: docs/mpi.md: `orrery run` "starts an Open MPI program unchanged".
# Cause: `preamble_for` in src/mpi/pml/redirection.cpp takes the uprobe's int3 for a debugger's, and keeps only the first byte's meaning. The kernel runs the
#   file's whole first instruction, `push %r12`, and goes on two bytes further, in the midst of the preamble's `nop`.
#   With CONTROL=1 the uprobe is on MPI_Barrier, which is not redirected.
. "$(dirname "$0")/../../lib.sh"
mpi_program case.c -w
function=PMPI_Waitany
[ -z "${CONTROL:-}" ] || function=PMPI_Barrier
said=$(timeout -k 2 50 "$orrery" run --machines 1 --ranks-per-machine 1 -- "$work/case" $function 2> "$work/job" < /dev/null | xargs)
[[ $said != refused* ]] || lacks "uprobes, or the right to use them"
[[ $said == probed* ]] || cannot "the job did not start: $(cat "$work/job")"
[ "$said" = "probed 1" ] || broken "$said: $(tail -n 1 "$work/job")"
held "the rank ran, and its call was counted"
