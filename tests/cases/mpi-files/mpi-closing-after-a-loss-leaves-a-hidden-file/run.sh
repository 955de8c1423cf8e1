#!/bin/bash
# Bug: Over Orrery, after the death of a member, MPI_File_close leaves .orrery-pointer-* in the file's folder.
# Promise: docs/mpi.md, Files: the last member to close removes it. Until then it must stay, as on NFS its removal would fail the others' calls (P29).
# Cause: Open MPI's close returns as soon as its barrier has failed, without closing the shared pointer.
. "$(dirname "$0")/../../lib.sh"
mpi_program leaving.c -w
for loss in 1 0; do
  mkdir "$work/$loss"
  said=$(OMPI_MCA_mpi_yield_when_idle=1 timeout -k 2 90 "$orrery" run --mpi-transport orrery --on-failure continue --machines 3 --ranks-per-machine 1 \
    -- "$work/leaving" "$work/$loss/file" $loss 2> "$work/job" < /dev/null)
  [ "$said" = "1 then 0" ] || { cat "$work/job"; broken "after the death of rank $loss the survivors counted these side files: $said"; }
done
held "the last survivor removed the side file"
