#!/bin/bash
# Bug: On exactly `copies` machines, each keeps a copy of every shard, however few processes it has left. If that overdraws their `checkpoint_bytes`,
#   saves fail with `try_again`, and the team ends with `no_progress`.
# Found by: the author of a related fix, a model.
# Promise: docs/recovery.md: a team carries on as far as `fewest_slots`, and "checkpoints take `2 × copies` times the state". It admits this
#   exception.
# Cause: The spread of the copies over machines wins over the load of a process, so the last process of a machine serves every slot.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
timeout -k 2 40 "$orrery" run -v --on-failure recover --machines 3 --ranks-per-machine 2 -- "$work/ranks" > "$work/job" 2>&1 < /dev/null
status=$?
grep -v 'is process' "$work/job"
grep -q '^rank 3 goes' "$work/job" || cannot "the job did not get going"
! grep -q 'gives up' "$work/job" || broken "the team gave up after one rank of six had gone"
grep -q '^finished' "$work/job" || broken "the team did not finish, and the status was $status"
held "the team finished"
