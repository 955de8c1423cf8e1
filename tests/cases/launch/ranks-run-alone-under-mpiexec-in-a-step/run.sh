#!/usr/bin/env bash
# Bug: Inside a step of one task with PMIx, as an interactive shell is where that is Slurm's default, MPICH's mpiexec starts three native ranks. Each joins a job
#   of one rank, and the status is 0.
# Promise: docs/running.md: "Under a launcher without PMIx, such as MPICH's `mpiexec` or a plain `srun`, `Job::join` fails unless the job has one rank." (R15)
# Cause: find_place_as_rank (479e80d) takes the inherited PMIX_NAMESPACE first, and never compares PMI_SIZE with the size that PMIx gives. With CONTROL=1 the step has no PMIx.
. "$(dirname "$0")/../../lib.sh"
command -v slurmd > /dev/null && command -v mpiexec.hydra > /dev/null && [ "$EUID" = 0 ] || lacks "Slurm, MPICH and root"
native ../../common/world-size/ranks.cpp
plugin=pmix; [ -z "${CONTROL:-}" ] || plugin=none
HOME=$work timeout 90 "$checkout/tests/bootstrap/with_slurm.sh" srun --mpi=$plugin -n 1 mpiexec.hydra -launcher fork -n 3 "$work/ranks" > "$work/job" 2>&1 < /dev/null
alone=$(grep -c '^size 1' "$work/job")
((alone == 0)) || broken "$alone of 3 ranks ran alone"
grep -q "speaks PMI\|^size 3" "$work/job" || cannot "the job did not start"
held "no rank ran alone"
