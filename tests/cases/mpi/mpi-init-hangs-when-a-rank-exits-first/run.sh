#!/usr/bin/env bash
# Bug: One rank of an MPI job exits with 0 before `MPI_Init`, as a wrapper script does when it skips its program or hides its failure. The
#   other ranks wait in `MPI_Init` for ever, under the default policy, and the launcher says nothing. With one rank on each machine the job
#   fails at once, as it should. Under `continue`, a rank that crashes before `MPI_Init` has the same effect.
# Promise: README.md: "Nothing hangs on a dead peer", though docs/mpi.md exempts MPI's own messages. This wait is in the launcher's own fence,
#   of which src/launch/link.hpp:19 says that it is broken when it "can't finish".
# Cause: src/launch/machine.cpp:161 retires the rank, and line 217 breaks the fences only once all of the machine's ranks are over. libpmix is
#   never told, so it keeps waiting for that rank's part of the fence.
# Fix: Fail the job when one rank has connected to PMIx and another is over without having done so, in either order. Not tried. With
#   CONTROL=1 each machine has one rank, and the case passes.
. "$(dirname "$0")/../../lib.sh"
mpicc.openmpi "$here/ranks.c" -o "$work/ranks" || cannot "ranks.c does not compile"
ranks=$([ -n "${CONTROL:-}" ] && echo 1 || echo 2)
hosts 1  # Open MPI listens on every interface.
unset ORRERY_SECRET
on 0 timeout 15 "$orrery" run --machines 2 --ranks-per-machine $ranks -- \
  sh -c "[ \$ORRERY_RANK = 1 ] || exec $work/ranks" > "$work/job" 2>&1
status=$?
((status != 124)) || broken "the job still hung 15 s after rank 1 had exited"
((status != 0)) || broken "the job ended with 0, though its ranks never got through MPI_Init"
ended_by_itself $status
held "the job ended with $status"
