#!/bin/bash
# Bug: A script that `orrery run` has started runs an MPI program with `orrery run`. The program aborts or crashes, and `--mpi-transport orrery` is ignored.
# Promise: docs/running.md: "The program may be native, an Open MPI program, or anything else." (R1)
# Cause: The inner launcher took the outer one's OMPI_MCA_* variables for the user's. With CONTROL=1 there is no outer launcher.
. "$(dirname "$0")/../../lib.sh"
mpi_program ../../common/short-sum/sum.c
outer() { if [ -n "${CONTROL:-}" ]; then "$@"; else "$orrery" run --mpi-transport open-mpi -- "$@"; fi < /dev/null > "$work/said" 2>&1; }
inner=("$orrery" run --mpi-transport open-mpi --machines 2 --ranks-per-machine 2)

outer "${inner[@]}" -- "$work/sum" || broken "the job ended with $?"
grep -q "the sum is 6" "$work/said" || broken "the sum is wrong"
outer "${inner[@]}" --mpi-transport orrery -- "$work/sum" || broken "the job over Orrery ended with $?"
grep -q "MPI runs over Orrery" "$work/said" || broken "--mpi-transport was ignored"
# Simulated machines that share this folder map each other's segments, unless root has given them names of their own.
outer "${inner[@]}" -- printenv OMPI_MCA_btl_vader_backing_directory
(($(sort -u "$work/said" | wc -l) == 2)) || broken "the machines share a folder"
OMPI_MCA_op=mine outer env OMPI_MCA_fcoll=mine "$orrery" run --mpi-transport open-mpi -- printenv OMPI_MCA_op OMPI_MCA_fcoll
(($(grep -cx mine "$work/said") == 2)) || broken "a variable of the user's was lost"
held "the inner job got its own variables, and the user's"
