#!/bin/bash
# Bug: After a loss, the text of MPI_Win_fence's error is often "known error not in list". With CONTROL=1 a receive fails instead.
# Found by: a tester of the MPI components, a model.
# Promise: docs/mpi.md: "The error's text, from `MPI_Error_string` or from the handler that aborts, names the lost ranks".
# Cause: Only the endpoint for messages set that text. A fence fails on the word of the windows' endpoint, or of another member.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
for job in 1 2 3 4 5 6; do
  timeout -k 2 60 "$orrery" run --on-failure continue --machines 3 --ranks-per-machine 2 -- "$work/ranks" > "$work/job" 2>&1 < /dev/null
  (($(grep -c '^error: ' "$work/job") == 5)) || cannot "not all survivors had an error: $(tail -n 3 "$work/job")"
  ! grep '^error: ' "$work/job" | grep -v 'rank 5 of MPI_COMM_WORLD' || broken "an error of job $job did not name rank 5"
done
held "all 30 errors named rank 5"
