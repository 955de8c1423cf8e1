#!/usr/bin/env bash
# Bug: Under `srun --mpi=pmix`, the first rank of one node can't listen, here because ORRERY_LISTEN names an interface that the node lacks. Its
#   join fails and it exits. `Job::join` of every other rank then hangs, and the allocation is held, until somebody cancels the step.
# Promise: docs/contract.md, promise 4: "Any operation involving a crashed or cut-off peer completes with an error within 5 seconds. It never
#   hangs". docs/inspecting.md has "`Job::join` fails at every rank" for a node whose shared settings differ, which does hold.
# Cause: src/bootstrap/pmix_client.cpp:196-197 returns before the fence, and ends its PMIx session cleanly, so Slurm sees no reason to abort.
#   The fence (line 57) has no timeout. A bad setting or a failed arena (src/rank/session/session.cpp:38-41) skips the fence too.
# Fix: Let a rank that can't join publish its reason and still enter the fence, so that every join fails with it. Ending the step by
#   PMIx_Abort, once the reason has been printed, passes too. Neither was tried. With CONTROL=1 the node differs in `checksum`, which is
#   found after the fence, and the case passes.
. "$(dirname "$0")/../../lib.sh"
command -v slurmd > /dev/null && [ "$EUID" = 0 ] || lacks "Slurm and root"
native ../../common/join/ranks.cpp
odd=$([ -n "${CONTROL:-}" ] && echo ORRERY_CHECKSUM=off || echo ORRERY_LISTEN=ib0)
timeout 90 "$checkout/tests/bootstrap/with_slurm.sh" timeout 20 srun --mpi=pmix -N 2 -n 4 \
  sh -c "[ \$SLURMD_NODENAME = second ] && export $odd; exec $work/ranks" > "$work/job" 2>&1
status=$?
grep '^join' "$work/job" || cannot "the job did not start"
returned=$(grep -c '^join' "$work/job")
((status == 137)) && held "the failed join had Slurm end the step"
((returned == 4)) || broken "$((4 - returned)) of 4 joins had not returned after 20 s"
held "every join returned"
