#!/bin/bash
# Bug: Converting one datatype that has both long doubles and quadruple precision to or from external32 ends the job.
# Found by: the author of the conversions, a model.
# Promise: A correct MPI program gets right answers under `orrery run`. (P1)
# Cause: Open MPI has one kind of element for both, and a conversion can't see which it is given.
. "$(dirname "$0")/../../lib.sh"
on_both_transports
mpi_program mixed.cpp
said=$(timeout -k 2 60 "$orrery" run --mpi-transport "$TRANSPORT" -- "$work/mixed" "$work/file" 2> "$work/job" < /dev/null)
[ "$said" = "done" ] || broken "$said $(cat "$work/job")"
held "the records had their fields' bytes, and came back unchanged"
