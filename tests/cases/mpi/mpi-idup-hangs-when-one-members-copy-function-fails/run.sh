#!/bin/bash
# Bug: If an attribute's copy function fails at one member of an `MPI_Comm_idup`, that member gets the error, and the others' requests never complete.
# Found by: the author of a related fix, a model.
# Promise: docs/mpi.md: after a member fails by itself, the communicator's collectives fail at every member.
# Cause: Inferred: the member returns before it joins the agreement on the new communicator's number, and tells nobody.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
timeout -k 2 30 "$orrery" run --machines 2 -- "$work/ranks" > "$work/job" 2>&1 < /dev/null
cat "$work/job"
! grep -q ^wrong "$work/job" || broken "a member still waited after 6 s"
(($(grep -c ^through "$work/job") == 2)) || broken "a member hung or crashed"
held "every member's call ended"
