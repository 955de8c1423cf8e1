#!/usr/bin/env bash
# Bug: Under `srun --mpi=pmix`, a rank ends after the PMIx fence in `Job::join` but before it has attached. Here its join is refused for a
#   setting; a kill or `ulimit -v` at that moment does the same. Slurm lets the other tasks run on, and their receives from that rank
#   hang for 120 s. The agents stay for as long, even if the job is cancelled.
# Promise: docs/contract.md, promise 4: "Any operation involving a crashed or cut-off peer completes with an error within 5 seconds",
#   which counts "a peer never spoken to before".
# Cause: src/agent/agent.cpp:31 and 221. An agent that no launcher owns hears of no exit, and waits `attach_patience` for a rank's first attach.
# Fix: Have each rank publish its process id before the fence, and let the agent watch those. Not tried. With CONTROL=1 the rank exits just
#   after it has attached, and the case passes.
. "$(dirname "$0")/../../lib.sh"
command -v slurmd > /dev/null && [ "$EUID" = 0 ] || lacks "Slurm and root"
native ranks.cpp
odd=$([ -n "${CONTROL:-}" ] && echo on || echo off)
timeout 90 "$checkout/tests/bootstrap/with_slurm.sh" timeout 30 srun --label --mpi=pmix -N 2 -n 4 \
  sh -c "[ \$SLURM_PROCID = 1 ] && export ORRERY_CHECKSUM=$odd; exec $work/ranks" > "$work/job" 2>&1
grep -E '^[0-3]: (join|rank)' "$work/job" || cannot "the job did not start"
hung=$(grep -c 'STILL WAITS' "$work/job")
((hung == 0)) || broken "$hung of 3 receives from the dead rank still waited after 6 s"
told=$(grep -E '^[023]: (join|rank)' "$work/job" | grep -vc 'got a message')
((told == 3)) || broken "only $told of the 3 other ranks got an error"
held "the 3 other ranks got an error"
