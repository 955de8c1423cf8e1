#!/usr/bin/env bash
# Bug: Over Orrery, an MPI rank that holds 300 MB is killed, as by the OOM killer. Its peer gets an error and aborts. The launcher says "rank 0 aborted
#   with code 16" and exits with 16, and no line names the rank that was killed or its signal.
# Promise: docs/running.md: the status is that of "the first rank or agent that failed, which a line on standard error names." (R5)
# Cause: The peer hears of the death when it begins, and the launcher only once the kernel has freed the memory. Agent::note_departure covers that gap only
#   for native ranks (is_rank). So the stop marks the dying rank as `asked`, and its failure doesn't count. With CONTROL=1 the messages go over Open MPI.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
transport=orrery; [ -z "${CONTROL:-}" ] || transport=open-mpi
wrong=0
for layout in "--machines 2" "--ranks-per-machine 2"; do
  for _ in 1 2 3; do
    timeout 30 "$orrery" run $layout --mpi-transport $transport -- "$work/ranks" 300 > "$work/job" 2>&1 < /dev/null
    (($? == 137)) && grep -q '^orrery: rank 1 .*SIGKILL' "$work/job" || { ((++wrong)); said=$(grep '^orrery: ' "$work/job" | tail -n 1); }
  done
done
((wrong == 0)) || broken "the killed rank was not blamed in $wrong of 6 runs: $said"
held "the killed rank was blamed in all 6 runs"
