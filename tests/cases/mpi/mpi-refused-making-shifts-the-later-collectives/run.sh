#!/bin/bash
# Bug: Open MPI refuses MPI_Win_allocate, MPI_Comm_idup or MPI_Comm_create at one member, for a bad argument such as a size that has overflowed. The others
#   never hear of it, and that member's next call completes their earlier one. A put to the first window lands in the second, a broadcast on the first
#   duplicate arrives on the second, and an allreduce returns the new communicator's number, all with MPI_SUCCESS. The last gave an error on 1eade504.
# Found by: the independent test of the fixes to MPI, by a model.
# Kind: wrong answer
# Takes: a program's slip, with MPI_ERRORS_RETURN
# Promise: docs/mpi.md: "a member that fails by itself, for lack of memory, a bad buffer or a bad argument, gets that error. The communicator's collectives
#   then fail for good at every member".
# Cause: The words of `is_collective_on` in src/mpi/pml/reports.cpp match none of these calls. By reading, neither do they match MPI_Cart_sub,
#   MPI_Intercomm_merge, the other makings of windows or MPI_File_open. MPI_Comm_idup also tells nobody if an attribute's copy function fails.
# Fix: Count every call that is collective on the communicator.
# Seen: 10 of 10 runs, in all three forms. The control, with right arguments: 0 of 3.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
wrong=()
for form in window duplicate create; do
  said=$(timeout -k 2 15 "$orrery" run --machines 2 -- "$work/ranks" $form 2>&1 < /dev/null)
  if grep '^wrong' <<< "$said"; then
    wrong+=("$form")
  else
    (($(grep -c '^finished' <<< "$said") == 2)) || broken "the job with '$form' did not finish: $said"
  fi
done
((${#wrong[@]} == 0)) || broken "a later call succeeded with another call's data: ${wrong[*]}"
held "no call succeeded with another call's data"
