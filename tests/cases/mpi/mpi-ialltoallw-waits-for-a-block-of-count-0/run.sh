#!/bin/bash
# Bug: One member wrongly gives a count of 0 to an MPI_Ialltoallw of over 64 members, or to a nonblocking all-to-all in place of any size. The receiver
#   of that block waits for ever. With CONTROL=1 all counts are right.
# Found by: the author of a related fix, a model.
# Promise: docs/mpi.md: members that disagree on a length get an error.
# Cause: src/mpi/coll/exchanges.cpp left an empty block out, and nothing told its receiver.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
for ranks in 33 3; do
  timeout -k 2 90 "$orrery" run --machines 2 --ranks-per-machine $ranks -- "$work/ranks" > "$work/job" 2>&1 < /dev/null
  status=$?
  ((status != 124)) || broken "a member of $((2 * ranks)) still waited after 90 s"
  ! grep ^wrong "$work/job" || broken "a call of $((2 * ranks)) members had a wrong outcome"
  ((status == 0)) && grep -q ^through "$work/job" || cannot "the job failed: $(tail -n 3 "$work/job")"
done
held "the receiver got an error in every form"
