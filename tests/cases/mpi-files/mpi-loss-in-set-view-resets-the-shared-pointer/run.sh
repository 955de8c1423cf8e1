#!/bin/bash
# Bug: A member is lost during MPI_File_set_view. The call fails at the others and leaves their view as it was, but the shared pointer is back at
#   0, so the next shared write overwrites data.
# Found by: the author of the fix for failed views, a model.
# Promise: docs/mpi.md, Files: an MPI_File_set_view that fails leaves the view and both pointers as they were.
# Cause: Rank 0 moved the pointer before the others had heard that the call had succeeded.
. "$(dirname "$0")/../../lib.sh"
mpi_program case.c -rdynamic
for writes in ${CONTROL:+0} 1 2; do
  timeout -k 2 60 "$orrery" run --on-failure continue --machines 3 -- "$work/case" "$work/file$writes" $writes > "$work/job" 2>&1 < /dev/null
  said=$(grep ^said "$work/job" | xargs)
  [[ $said == "said failed 12 said failed 12" || $said == "said set 100 said set 100" ]] || broken "after $writes writes, the survivors $said"
  [ -z "${CONTROL:-}" ] || break
  ((writes > 1)) || [[ $said == *failed* ]] || cannot "rank 0 was not killed: $(cat "$work/job")"
done
held "the survivors agreed on the view and the pointer"
