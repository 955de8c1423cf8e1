#!/bin/bash
# Bug: One origin of an exposure dies, and another puts over half a second later. Its MPI_Win_complete fails, though it and its target live and the data is stored.
# Found by: the review of the fixes, by a model.
# Promise: docs/mpi.md, Windows: after a loss "the survivors go on among themselves".
# Cause: Window::take in src/mpi/osc/window.cpp refuses the end of every epoch whose target has stopped waiting.
#   A late get must still never succeed with what the target has stored since.
. "$(dirname "$0")/../../lib.sh"
mpi_program case.c -w
for shape in "3 1 create" "1 3 allocate"; do
  read -r machines ranks flavor <<< "$shape"
  for access in put get; do
    said=$(timeout -k 2 60 "$orrery" run --on-failure continue --machines "$machines" --ranks-per-machine "$ranks" -- "$work/case" $access "$flavor" 2> "$work/job" < /dev/null | xargs)
    [[ $said == ready* ]] || cannot "the job did not start: $(cat "$work/job")"
    case "$access $said" in
      "put ready done stored resumed" | "get ready done resumed" | "get ready failed resumed") ;;
      *) broken "a late $access with MPI_Win_$flavor gave: $said" ;;
    esac
  done
done
held "the late puts succeeded and were stored, and no late get succeeded with a wrong value"
