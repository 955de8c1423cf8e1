#!/bin/bash
# Expected: `orrery doctor` and `make demo` warn of other work only if it is on the cores that they may use.
# Happens: Both warn of the whole host's load, even under a `taskset` to idle cores.
# Cause: One reads the load average, and the other the number of running threads.
# ticks.c stands in for /proc/stat, so that the host's real load doesn't matter.
. "$(dirname "$0")/../../lib.sh"
cores=$(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0))[:4], sep=",")')
[[ $cores == *,*,*,* ]] || lacks "four cores"
gcc -O1 -shared -fPIC "$here/ticks.c" -o "$work/ticks.so" || cannot "ticks.c does not compile"
printf '#!/bin/sh\n[ "$1" = bench ] || exec "%s" "$@"\n' "$orrery" > "$work/without-bench"
chmod +x "$work/without-bench"

for busy in ours:1 others:0; do
  for command in "$orrery doctor --machines 2 --ranks-per-machine 1" "$checkout/tools/demo.sh $work/without-bench"; do
    warnings=$(BUSY=${busy%:*} LD_PRELOAD=$work/ticks.so taskset -c "$cores" $command | grep -ci 'other work\|other threads')
    ((warnings == ${busy#*:})) || broken "with load on ${busy%:*}, $command gave $warnings warnings"
  done
done
held "only load on their own cores is warned of"
