#!/usr/bin/env bash
# Bug: Under `srun --mpi=pmix`, one task ends before it has called `Job::join`. Slurm lets the others run on, and their joins wait for it.
# Promise: docs/contract.md, promise 4: an operation that involves a crashed peer "never hangs".
# Cause: The ranks meet in a PMIx fence, and Slurm tells its PMIx server nothing of a task that never connected.
# Fix: None is known: see the journal. With CONTROL=1 srun gets `--kill-on-bad-exit`, and the case passes.
. "$(dirname "$0")/../../lib.sh"
command -v slurmd > /dev/null && [ "$EUID" = 0 ] || lacks "Slurm and root"
native ../../common/join/ranks.cpp
timeout 90 "$checkout/tests/bootstrap/with_slurm.sh" timeout 10 srun --mpi=pmix ${CONTROL:+--kill-on-bad-exit} -N 2 -n 2 \
  sh -c "[ \$SLURM_PROCID = 1 ] && exit 3; exec $work/ranks" > "$work/job" 2>&1
status=$?
((status != 124)) || broken "the other join had not returned after 10 s"
grep -q 'exit code 3' "$work/job" || cannot "the job did not start"
held "the step ended"
