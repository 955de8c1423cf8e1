#!/bin/bash
# Expected: A program built with MPICH runs as one job of four ranks under `orrery run`. That holds behind a script too, and with a static library.
# Happens: Each rank runs as a world of one. The job ends with 0, and nothing is said.
# Cause: MPICH looks for its own process manager (PMI_FD or PMI_PORT), finds none, and runs alone.
. "$(dirname "$0")/../../lib.sh"
mpicc.mpich -O1 "$here/world.c" -o "$work/world" || lacks "MPICH"
gcc -O1 $(pkg-config --cflags-only-I mpich) "$here/world.c" -l:libmpich.a -lhwloc -lucp -lucs -lm -o "$work/static" || lacks "a static MPICH"
for start in "$work/world" "sh -c $work/world" "$work/static"; do
  timeout -k 5 60 "$orrery" run --machines 2 --ranks-per-machine 2 -- $start > "$work/said" 2>&1 < /dev/null
  status=$?
  ((status == 124)) && broken "the job did not end in 60 s"
  alone=$(grep -ac 'in a world of 1$' "$work/said")
  ((alone == 0)) || broken "$alone of 4 ranks ran as a world of one, and the job ended with $status"
  ((status == 0 && $(grep -ac 'in a world of 4$' "$work/said") == 4)) || { cat "$work/said"; broken "$start did not run as one job, and ended with $status"; }
done
held "the ranks ran as one job"
