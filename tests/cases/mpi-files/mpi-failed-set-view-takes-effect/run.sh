#!/bin/bash
# Bug: A member dies while the others are in MPI_File_set_view. The call fails, yet the new view holds, and the position is lost. If the death is known
#   before the call, the old view holds. So later writes land at different places by timing. A call that fails for its types takes effect too.
# Found by: the independent test of the clients, by a model, as a lead.
# Promise: docs/mpi.md, Files: an `MPI_File_set_view` that fails leaves the view and the rank's own position as they were.
# Cause: Open MPI replaces the view before it checks the types or hears from the other members.
. "$(dirname "$0")/../../lib.sh"
mpi_program case.c
for how in during before types; do
  said=$(timeout -k 2 60 "$orrery" run --on-failure continue --mpi-transport orrery --machines 2 -- "$work/case" "$work/$how" $how 2> "$work/job" < /dev/null | xargs)
  [[ $said == failed* ]] || cannot "the call did not fail: $(cat "$work/job")"
  [ "$said" = "failed written" ] && [ "$(tr '\0' . < "$work/$how")" = ..ab..cd..ef ] || broken "after the failure ($how), a write did not follow the old view"
done
held "each failed call left the view and the position"
