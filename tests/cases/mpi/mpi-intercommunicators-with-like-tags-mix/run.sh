#!/bin/bash
# Bug: Over Orrery, two threads call MPI_Intercomm_create with the same leaders, and with tags that differ only in their two highest bits. Each is
#   given the other's remote group, so the calls fail or hang.
# Promise: docs/mpi.md: `orrery run` starts an Open MPI program unchanged. MPI: the tag keeps such calls apart.
# Cause: The leaders' messages kept only 29 bits of the tag (src/mpi/pml/creation.cpp). With CONTROL=1 the tags differ in a lower bit.
. "$(dirname "$0")/../../lib.sh"
mpi_program tags.c -pthread
for bit in $([ "${CONTROL:-}" ] && echo 28 || echo 29 30); do
  OMPI_MCA_mpi_yield_when_idle=1 timeout -k 2 60 "$orrery" run --mpi-transport orrery --machines 2 --ranks-per-machine 2 \
    -- "$work/tags" $bit < /dev/null > "$work/said" 2>&1
  status=$?
  cat "$work/said"
  grep -q "MPI runs over Orrery" "$work/said" || cannot "the job did not start"
  right=$(grep -c "^right" "$work/said")
  ((status == 0 && right == 8)) || broken "with tags that differ in bit $bit, $right of 8 calls were right, and the job ended with $status"
done
held "each call was given its own remote group"
