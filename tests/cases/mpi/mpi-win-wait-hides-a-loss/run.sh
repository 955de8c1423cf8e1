#!/bin/bash
# Bug: A rank has posted its window to two origins, and one dies. The other has had an error in a receive, so it starts no epoch, and waits to recover.
#   MPI_Win_wait never returns, though its epoch can no longer succeed, and both survivors hang.
# Found by: the independent test of the clients, by a model.
# Promise: docs/mpi.md, Windows: "a call that needs the lost rank fails with MPI_ERR_OTHER within 5 s".
# Cause: Window::is_exposure_over in src/mpi/osc/active_target.cpp waits for every live origin, even once another is lost.
#   With CONTROL=1 the dead rank is the only origin.
. "$(dirname "$0")/../../lib.sh"
mpi_program case.c -w
origins=both
[ -z "${CONTROL:-}" ] || origins=one
said=$(timeout -k 2 60 "$orrery" run --on-failure continue --machines 3 --ranks-per-machine 1 -- "$work/case" $origins 2> "$work/job" < /dev/null | xargs)
[[ $said == ready* ]] || cannot "the job did not start: $(cat "$work/job")"
[[ $said == *returned* ]] || broken "MPI_Win_wait had given no error 14 s after the death"
[ "$said" = "ready returned resumed" ] || broken "the survivors' next epochs gave: $said"
held "MPI_Win_wait returned its error, and the survivors went on"
