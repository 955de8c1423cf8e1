#!/usr/bin/env bash
# Bug: With hyperthreads, and as many ranks as physical cores, the ranks were put in pairs on half of the cores. The rest counted as spare.
#   Here hwloc is told that four processors are two cores, and then that they are two NUMA nodes.
# Cause: share_cores wanted one more core than ranks, fell back on single threads, and gave out the first of those. It knew no nodes.
. "$(dirname "$0")/../../lib.sh"
read -r a b c d _ < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)))')
[ -n "$d" ] || lacks "four cores"
dealt() {
  HWLOC_SYNTHETIC="$1(indexes=$a,$b,$c,$d)" HWLOC_THISSYSTEM=1 timeout 20 "$orrery" run --bind core --ranks-per-machine 2 -- \
    sh -c 'echo $ORRERY_RANK:$ORRERY_RANK_CORES' < /dev/null | sort | xargs
}
got=$(dealt "core:2 pu:2")
[ "$got" = "0:$a,$b 1:$c,$d" ] || broken "of the cores $a,$b and $c,$d, the ranks got $got"
got=$(dealt "numa:2 core:2 pu:1")
[ "$got" = "0:$a 1:$c" ] || broken "of the nodes $a,$b and $c,$d, the ranks got $got"
held "each rank has a physical core, and each node a rank"
