#!/usr/bin/env bash
# Bug: Under `srun --mpi=pmix`, one of a node's two tasks ends before it has called `Job::join`. The joins of all others wait for it.
# Promise: docs/contract.md, promise 4: an operation that involves a crashed peer "never hangs".
# Cause: The ranks meet in a PMIx fence, and Slurm tells its PMIx server nothing of a task that never connected.
. "$(dirname "$0")/../../lib.sh"
command -v slurmd > /dev/null && [ "$EUID" = 0 ] || lacks "Slurm and root"
native ../../common/join/ranks.cpp
# step NAME COMMAND: task 3 runs the command first. One that is only late must fail nobody.
cat > "$work/steps" << END
step() { timeout 20 srun --mpi=pmix -N 2 --ntasks-per-node 2 sh -c "[ \\\$SLURM_PROCID != 3 ] || \$2; exec $work/ranks" > $work/\$1 2>&1; echo \$? > $work/\$1.status; }
step late "sleep 4"
step gone "exit 0"
END
timeout 120 "$checkout/tests/bootstrap/with_slurm.sh" bash "$work/steps" || cannot "Slurm did not start"
[ "$(< "$work/late.status") $(grep -c ^joined "$work/late")" = "0 4" ] || broken "a late task failed the step: $(head -n 1 "$work/late")"
(($(< "$work/gone.status") != 124)) || broken "the other joins had not returned after 20 s"
(($(< "$work/gone.status") != 0)) || broken "the step ended with 0"
grep -q 'has ended before it joined' "$work/gone" || broken "no join said why: $(head -n 1 "$work/gone")"
held "the neighbour said why, and the step ended with $(< "$work/gone.status")"
