#!/bin/bash
# Bug: Open MPI refuses the same nonblocking collective at every member. The next nonblocking collective then blocks until all the others have made the
#   refused call. If one of them first waits for a message that this rank sends afterwards, the job hangs. It ran on 1eade504.
# Found by: the independent test of the fixes to MPI, by a model.
# Kind: hang
# Takes: a program that tries a call and falls back to another, with MPI_ERRORS_RETURN
# Promise: docs/mpi.md: "Nothing breaks if Open MPI refuses the same call at every member". MPI-3.1, 5.12: a nonblocking collective returns at once,
#   whatever the other processes do.
# Cause: Messenger::enter_collective in src/mpi/pml/messenger.cpp spins while `skipped_calls.is_in_doubt()`, also for a call with a request.
# Fix: Give out the request, and hold back its steps until the doubt is over. Or put the count of skips into the tags and the signature.
# Seen: 10 of 10 runs. The control, without the refused call: 0 of 3.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
said=$(timeout -k 2 20 "$orrery" run --machines 2 -- "$work/ranks" 2>&1 < /dev/null)
read -r _ arrived error sum < <(grep ^result <<< "$said") || cannot "the job failed: $said"
((arrived)) || broken "MPI_Iallreduce did not return in the 5 s until the other rank gave up"
((error == 0 && sum == 2)) || broken "the allreduce gave $sum, with error $error"
held "MPI_Iallreduce returned without the other rank"
