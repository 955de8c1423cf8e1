#!/bin/bash
# Bug: A rank is stopped while it only waits for an exclusive lock. That lock then fails for good at the survivors.
#   With CONTROL=1 the holder unlocks only after the loss.
# Found by: the independent test of MPI, by a model.
# Promise: docs/mpi.md: only a lock "that the lost rank held exclusively" fails.
# Cause: `WindowLock::decide` (src/mpi/osc/window_lock.cpp) makes the silent waiter the holder.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
said=$(timeout -k 2 60 "$orrery" run --on-failure continue --machines 3 -- "$work/ranks" ${CONTROL:+control} < /dev/null)
[[ $said != bad:* ]] || broken "$said"
[[ $said == good:* ]] || cannot "the job gave no verdict"
held "$said"
