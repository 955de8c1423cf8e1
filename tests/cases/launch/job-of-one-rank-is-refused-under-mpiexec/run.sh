#!/usr/bin/env bash
# Bug: A launcher that speaks PMI starts two tasks, and each runs `mpirun -n 1 PROGRAM` as a job of its own. Job::join fails, and says to use Open MPI's mpirun.
#   It worked before 7f11b4b, and still does with `mpirun -n 2`, which CONTROL=1 uses.
# Promise: docs/running.md: native programs run under Open MPI's mpirun. (R15)
# Cause: meet (src/bootstrap/pmix_client.cpp) takes PMI_SIZE for the inner launcher's whenever PMIx has one rank, though here it is the outer one's.
. "$(dirname "$0")/../../lib.sh"
command -v mpiexec.hydra > /dev/null || lacks "MPICH"
native ../../common/world-size/ranks.cpp
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1
size=1; [ -z "${CONTROL:-}" ] || size=2
timeout 30 mpiexec.hydra -launcher fork -n 2 sh -c "mkdir $work/\$PMI_RANK; TMPDIR=$work/\$PMI_RANK exec mpirun.openmpi --oversubscribe --bind-to none -n $size $work/ranks" > "$work/job" 2>&1 < /dev/null
grep -q "speaks PMI" "$work/job" && broken "$(grep -c 'speaks PMI' "$work/job") of 2 jobs were refused"
(($(grep -c "^size $size" "$work/job") == 2 * size)) || cannot "the jobs did not start"
held "both jobs ran"
