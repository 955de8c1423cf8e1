#!/bin/bash
# Expected: An MPI program behind `env -i` fails and says why, even if it is static and stripped, or if the launcher is paused for all of its life.
# Happens: Each rank runs as a world of one, and the job ends with 0.
# Cause: Such a process never calls the launcher, which can only inspect it while it runs, and needs symbols to find a static MPI in it.
. "$(dirname "$0")/../../lib.sh"
source=$here/../mpich-ranks-run-alone/world.c
mpicc.mpich -O1 "$source" -o "$work/world" || cannot "MPICH is not installed"
gcc -O1 -s $(pkg-config --cflags-only-I mpich) "$source" -l:libmpich.a -lhwloc -lucp -lucs -lm -o "$work/stripped" || cannot "MPICH has no static library"
hosts 1
unset ORRERY_SECRET
unseen=0
for script in "env -i $work/stripped" "kill -STOP \$PPID; env -i $work/world; kill -CONT \$PPID"; do
  on 0 timeout -k 5 60 "$orrery" run --machines 2 -- sh -c "$script" > "$work/said" 2>&1 < /dev/null && grep -aq 'in a world of 1$' "$work/said" && ((++unseen))
done
((unseen == 0)) || broken "in $unseen of 2 jobs the ranks ran alone, and the status was 0"
held "no rank ran alone"
