#!/bin/bash
# Bug: Over Orrery, with --on-failure continue and errors returned, rank 0 dies. A second later the survivors call MPI_File_write_at_all, as
#   for a checkpoint. It returns MPI_SUCCESS, so does MPI_File_close, and their data is not in the file. Other survivors die of SIGFPE or
#   SIGSEGV in the call. With another victim, MPI_File_read_at_all was seen to hang at two survivors.
# Promise: docs/mpi.md, After a loss: a collective on a communicator that has the rank fails "for good, at every member", and one that
#   succeeds has "the right result". docs/contract.md 4: it "never reports success unless it really succeeded".
# Cause: Open MPI's ompio and fcoll/vulcan ignore the errors of the collectives and messages that they are made of, and go on with unset
#   values. src/mpi/coll/checks.cpp wraps only the communicator's own collectives, so nothing checks MPI_File_*_all.
# Fix: Each rank writes its own part, and the file's collectives are checked as those of communicators are.
. "$(dirname "$0")/../../lib.sh"
hosts 1
unset ORRERY_SECRET
mpi_program file.c -w
victim=0; [ "${CONTROL:-}" ] && victim=-1
OMPI_MCA_mpi_yield_when_idle=1 on 0 timeout -k 5 25 "$orrery" run --mpi-transport orrery --on-failure continue --machines 2 --ranks-per-machine 2 \
  -- "$work/file" "$work/data" write $victim < /dev/null 2>&1 | grep -a '^rank\|^orrery:' | tee "$work/out"
missing=$(grep -c MISSING "$work/out") crashed=$(grep -c 'killed by SIG\(FPE\|SEGV\|ABRT\|ALRM\)' "$work/out")
((missing + crashed == 0)) || broken "$missing survivors' writes succeeded without their data, and $crashed survivors crashed or hung"
(($(grep -c '^rank' "$work/out") >= 3)) || cannot "the ranks did not finish"
held "every write either failed or is in the file"
