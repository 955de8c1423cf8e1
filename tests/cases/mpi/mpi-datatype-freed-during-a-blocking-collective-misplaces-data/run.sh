#!/bin/bash
# Bug: One thread frees a datatype while another waits in an MPI_Bcast of 40 KB with it, and then makes other datatypes. The broadcast succeeds, but stores
#   its values by the layout of one of those, so 9,999 of 10,000 are wrong. Under a plain mpirun all are right.
# Found by: the independent test of the clients and connectors, by a model.
# Kind: wrong answer
# Takes: plain use, with threads
# Promise: docs/mpi.md, Collectives: "A datatype, an operator or the communicator may be freed while a collective uses it." (row P56)
# Cause: `Schedule::add` and `Schedule::retain` in src/mpi/coll/schedule.cpp retain nothing for a blocking call. `native::broadcast` receives into a packed
#   copy, and unpacks that by the freed datatype after its wait. The wrapper in unseen_calls.cpp reads the datatype after the call too.
#   With CONTROL=1 the datatype is freed after the call.
. "$(dirname "$0")/../../lib.sh"
mpi_program case.c -w -pthread
when=during
[ -z "${CONTROL:-}" ] || when=after
said=$(timeout -k 2 50 "$orrery" run --machines 2 --ranks-per-machine 1 -- "$work/case" type $when 2> "$work/job" < /dev/null | xargs)
[[ $said == ready* ]] || cannot "the job did not start: $(cat "$work/job")"
[ "$said" != ready ] || broken "the broadcast did not return: $(tail -n 1 "$work/job")"
[ "$said" = "ready 0" ] || broken "the broadcast succeeded with ${said#ready } wrong values of 10000"
held "all values are right"
