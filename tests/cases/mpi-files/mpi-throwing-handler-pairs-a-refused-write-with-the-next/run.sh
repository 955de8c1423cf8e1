#!/bin/bash
# Bug: If a file's error handler throws (MPI::ERRORS_THROW_EXCEPTIONS) or leaves by longjmp, the other members never hear that a collective call on the file
#   was refused at this one. Rank 0's first ordered write succeeds together with rank 1's second, and its own second hangs.
# Found by: the independent test of MPI, by a model.
# Kind: wrong answer, hang
# Takes: a program's slip
# Promise: docs/mpi.md, Collectives: after a bad argument at one member, the collective calls on a file "fail for that file alone", at every member.
# Cause: count_call (src/mpi/coll/unseen_calls.hpp) notes the skip only after the call has returned. For communicators report_error (pml/reports.cpp)
#   does so before the handler runs, but not for files.
# Control: MPI_ERRORS_RETURN.
. "$(dirname "$0")/../../lib.sh"
on_both_transports
mpi_program ranks.cpp
OMPI_MCA_mpi_yield_when_idle=1 timeout -k 2 12 "$orrery" run --mpi-transport "$TRANSPORT" --machines 2 --ranks-per-machine 1 -- "$work/ranks" "$work/file" "${CONTROL:-0}" < /dev/null > "$work/out" 2>&1
grep '^rank' "$work/out"
grep -q '^rank 1 step 0 failed' "$work/out" || cannot "the call was not refused"
! grep -q succeeded "$work/out" || broken "rank 0's step 0 succeeded together with rank 1's step 1"
grep -q '^rank 0 step 0 failed' "$work/out" || broken "rank 0 hung"
held "all the writes failed"
