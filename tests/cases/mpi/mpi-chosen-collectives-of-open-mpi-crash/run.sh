#!/bin/bash
# Bug: A user gives Open MPI's `han` or `adapt` collectives a high priority, or any of its components one of 100. Plain collectives then crash
#   or hang. With CONTROL=1 nothing is set.
# Found by: a tester of the MPI components, a model.
# Promise: docs/mpi.md: `orrery run` "starts an Open MPI program unchanged".
# Cause: Those two don't work beside Orrery's component for collectives, and that must be the last to fill in a communicator's table.
. "$(dirname "$0")/../../lib.sh"
on_both_transports
mpi_program ranks.c
for setting in han_priority=100 adapt_priority=100 libnbc_priority=100 basic_priority=100; do
  [ -n "${CONTROL:-}" ] || chosen=OMPI_MCA_coll_$setting
  env ${chosen:-} timeout -k 2 60 "$orrery" run --mpi-transport "$TRANSPORT" --machines 2 --ranks-per-machine 3 -- "$work/ranks" > "$work/job" 2>&1 < /dev/null
  status=$?
  ((status == 0 && $(grep -c ^right "$work/job") == 6)) || broken "with $setting the job ended with $status: $(tail -n 1 "$work/job")"
done
held "the collectives were right with each setting"
