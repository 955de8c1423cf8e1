#!/bin/bash
# Bug: One thread frees a communicator while another waits in an MPI_Bcast on it. The rank dies of SIGSEGV, with 10 values as with 10,000. Under a plain
#   mpirun the broadcast succeeds. With --mpi-transport open-mpi it crashes too.
# Found by: the independent test of the clients and connectors, by a model.
# Kind: crash
# Takes: plain use, with threads
# Promise: docs/mpi.md: "A datatype, an operator or the communicator may be freed while a collective uses it", and "Any communicator may be freed while it
#   is in use" (rows P56 and P70).
# Cause: Only the call's transfer holds a reference, so the communicator ends with that. `AtFork`, `checked` in src/mpi/coll/checks.cpp and `count_call` in
#   unseen_calls.hpp go on using it and its pml::Communicator afterwards.
#   With CONTROL=1 the communicator is freed after the call.
. "$(dirname "$0")/../../lib.sh"
mpi_program ../mpi-datatype-freed-during-a-blocking-collective-misplaces-data/case.c -w -pthread
when=during
[ -z "${CONTROL:-}" ] || when=after
said=$(timeout -k 2 50 "$orrery" run --machines 2 --ranks-per-machine 1 -- "$work/case" comm $when 2> "$work/job" < /dev/null | xargs)
[[ $said == ready* ]] || cannot "the job did not start: $(cat "$work/job")"
[ "$said" = "ready 0" ] || broken "the broadcast gave '${said#ready}': $(grep -m 1 -i signal: "$work/job")"
held "all values are right"
