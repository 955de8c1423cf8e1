#!/usr/bin/env bash
# Bug: MPI runs over Orrery with MPI_ERRORS_RETURN, and a rank of one group is lost before MPI_Intercomm_create. Members of the other group
#   wait in that call until their leader, or the other group's, has finalized.
# Promise: docs/contract.md 4: "Any operation involving a crashed or cut-off peer completes with an error within 5 seconds. It never hangs".
# Cause: Open MPI's leader returns at its first error, and skips the broadcast in which its group waits. That group has lost no member, and
#   nothing tells a component which communicator it is.
# Fix: The call is redirected to one of our own, in src/mpi/pml/creation.cpp.
. "$(dirname "$0")/../../lib.sh"
mpicc.openmpi "$here/ranks.c" -o "$work/ranks" || cannot "ranks.c does not compile"
hosts 1
unset ORRERY_SECRET
OMPI_MCA_mpi_yield_when_idle=1 on 0 timeout -k 5 9 "$orrery" run --mpi-transport orrery --on-failure continue --machines 2 --ranks-per-machine 2 \
  -- "$work/ranks" > "$work/said" 2>&1 < /dev/null
grep -q "rank 2 .* killed" "$work/said" || cannot "the rank was not killed"
told=$(grep -c '^an error' "$work/said")
((told == 3)) || broken "$told of 3 survivors got an error"
held "all 3 survivors got an error"
