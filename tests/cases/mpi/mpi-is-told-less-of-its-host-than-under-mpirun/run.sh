#!/bin/bash
# Expected: A program learns the same of its host and its start as under mpirun, whether its ranks are bound or not.
# Happens: No two bound ranks share a socket, a NUMA node or a cache, and MPI_INFO_ENV lacks the working folder.
# Cause: The launcher gives PMIx no locality, and leaves out some of mpirun's variables.
. "$(dirname "$0")/../../lib.sh"
mpi_program facts.c
hosts 1
unset ORRERY_SECRET
facts() { on 0 timeout -k 5 60 "$@" "$work/facts" one two 2> /dev/null < /dev/null | sed 's/\(file_dir\) .*/\1/' | sort; }
compare() {
  grep -q '^1 wdir' <<< "$1" || cannot "mpirun has failed"
  diff <(echo "$1") <(echo "$2") || broken "the facts differ from mpirun's"
}
mpirun="mpirun.openmpi --allow-run-as-root -H localhost:2 -n 2"
job="$orrery run --ranks-per-machine 2"
compare "$(facts $mpirun --bind-to none)" "$(facts $job --bind none --)"

# mpirun takes the kernel's numbers of the cores only if each has one hardware thread.
grep -q '[,-]' /sys/devices/system/cpu/cpu0/topology/thread_siblings_list && held "the facts of unbound ranks are mpirun's"
# The ranks print in any order, and mpirun refuses a file in which rank 1 comes first.
on 0 $job --bind core -- sh -c 'echo "rank $ORRERY_RANK=localhost slot=$(taskset -cp $$ | cut -d" " -f6)"' < /dev/null | sort > "$work/ranks"
compare "$(facts $mpirun --mca rmaps_rank_file_physical 1 --rankfile "$work/ranks")" "$(facts $job --bind core --)"
held "the facts are mpirun's"
