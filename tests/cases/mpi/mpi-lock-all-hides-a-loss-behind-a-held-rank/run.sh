#!/bin/bash
# Bug: MPI_Win_lock_all reports a member's death only once another member, which is held under ORRERY_ALLOW_STOPPED, runs again.
#   With CONTROL=1 nobody is held.
# Found by: the independent test of a fix, by a model.
# Promise: 4. docs/mpi.md: "a call that needs the lost rank fails with `MPI_ERR_OTHER` within 5 s".
# Cause: `try_to_lock_all` (src/mpi/osc/passive_target.cpp) ends in `release_all`, which waits for every target's answer.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
said=$(ORRERY_ALLOW_STOPPED=on timeout -k 2 60 "$orrery" run --on-failure continue --machines 4 -- "$work/ranks" < /dev/null 2> /dev/null)
[[ $said != bad:* ]] || broken "$said"
[[ $said == good:* ]] || cannot "the job gave no verdict"
held "$said"
