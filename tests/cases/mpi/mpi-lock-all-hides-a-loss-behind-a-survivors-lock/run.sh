#!/bin/bash
# Bug: MPI_Win_lock_all reports a member's death only once a survivor has given up its exclusive lock, however long that takes.
#   With CONTROL=1 the call comes after the death.
# Found by: the independent test of MPI, by a model.
# Promise: 4. docs/mpi.md: "a call that needs the lost rank fails with `MPI_ERR_OTHER` within 5 s".
# Cause: `try_to_lock_all` (src/mpi/osc/passive_target.cpp) looked for lost members only at its start.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
said=$(timeout -k 2 60 "$orrery" run --on-failure continue --machines 3 -- "$work/ranks" ${CONTROL:+control} < /dev/null)
[[ $said != bad:* ]] || broken "$said"
[[ $said == good:* ]] || cannot "the job gave no verdict"
held "$said"
