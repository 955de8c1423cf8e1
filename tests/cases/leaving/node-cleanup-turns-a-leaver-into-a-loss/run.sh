#!/usr/bin/env bash
# Bug: Slurm kills what is left on a node as soon as the node's last task has ended, and that is the agent. When most nodes ended together, a rank that
#   went on took one of the leavers for lost. Here each task is the first process of a namespace, whose end kills the agent likewise.
# Promise: docs/running.md: "A rank that leaves and ends well fails nobody's."
# Cause: A leave waited only for the neighbours, which were killed before they had passed it on.
. "$(dirname "$0")/../../lib.sh"
command -v slurmd > /dev/null && [ "$EUID" = 0 ] || lacks "Slurm and root"
native workers.cpp
FURTHER_NODES=14 HOME=$work timeout -k 2 100 "$checkout/tests/bootstrap/with_slurm.sh" \
  srun --mpi=pmix -N 16 -n 16 unshare --pid --fork --mount-proc "$work/workers" > "$work/said" 2>&1 < /dev/null
! grep '^error' "$work/said" || broken "a leaver was taken for lost"
grep -q '^done' "$work/said" || cannot "$(tail -n 3 "$work/said")"
held "no wildcard failed"
