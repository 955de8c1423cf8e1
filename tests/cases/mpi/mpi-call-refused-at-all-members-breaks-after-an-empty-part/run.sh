#!/bin/bash
# Bug: Open MPI refuses the same collective at every member, and the communicator's collectives fail for good all the same. It takes only that an earlier,
#   legal call had a count of 0 at some member, such as one that gives MPI_PROC_NULL in a gather on an intercommunicator. It ran on 1eade504.
# Found by: the independent test of the fixes to MPI, by a model.
# Kind: false error
# Takes: a program that tries a call and falls back to another, with MPI_ERRORS_RETURN
# Promise: docs/mpi.md: "Nothing breaks if Open MPI refuses the same call at every member".
# Cause: Open MPI returns early from the gather at that member, so its `entered_` in src/mpi/pml/skipped_calls.hpp is one behind for ever. At the next
#   skip the counts differ, and it is taken for a deserter.
# Fix: Count only the calls that no member can leave out, or count a call before Open MPI can return from it.
# Seen: 10 of 10 runs. The control, without the gather: 0 of 3.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
said=$(timeout -k 2 20 "$orrery" run --machines 2 --ranks-per-machine 2 -- "$work/ranks" 2>&1 < /dev/null)
echo "$said"
wrong=$(grep -c ^wrong <<< "$said")
((wrong == 0)) || broken "a right allreduce failed at $wrong of 4 members"
(($(grep -c ^right <<< "$said") == 4)) || cannot "the job did not finish"
held "the communicator went on"
