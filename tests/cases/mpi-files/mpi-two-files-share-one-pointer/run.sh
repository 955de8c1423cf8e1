#!/bin/bash
# Bug: With no fault, opening a file again sets back the shared pointer of its first handle, whose next write overwrites the file's start.
#   On one machine, so does opening a file of the same name in another folder. A plain mpirun does the same.
# Promise: Contract: no wrong answers.
# Cause: Open MPI keeps the pointer in a side file, whose name doesn't tell two handles apart.
. "$(dirname "$0")/../../lib.sh"
mpi_program ../../common/two-files/twice.c -w
mkdir "$work/a" "$work/b"
wrong=0
for path in "--mpi-transport open-mpi" "--mpi-transport orrery"; do
  for layout in "--machines 2" "--ranks-per-machine 2"; do
    for other in a b; do
      OMPI_MCA_mpi_yield_when_idle=1 timeout -k 2 60 "$orrery" run $path $layout -- "$work/twice" "$work/a/file" "$work/$other/file" \
        > "$work/job" 2>&1 < /dev/null || { cat "$work/job"; broken "the job failed: $path $layout $other"; }
      [ "$(< "$work/a/file")" = AaBb ] || { echo "$path $layout $other: $(< "$work/a/file")"; ((++wrong)); }
      rm -f "$work"/[ab]/file
    done
  done
done
((wrong == 0)) || broken "every call succeeded, and $wrong of 8 files are wrong"
left=$(find "$work/a" "$work/b" -type f)
[ -z "$left" ] || broken "side files were left: $left"
held "all 8 files have both sections"
