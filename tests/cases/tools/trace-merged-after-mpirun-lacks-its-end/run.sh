#!/bin/bash
# Bug: A script runs a job under mpirun with ORRERY_TRACE_FOLDER, and then `orrery trace`. The timeline lacks the job's last 50 ms, which for
#   examples/hello is everything, and the status is 0. The same command half a second later gives it all.
# Promise: docs/inspecting.md: "Under mpirun or srun, set ORRERY_TRACE_FOLDER. Then `orrery trace FOLDER FILE` merges all that the folder holds."
#   Only the trace of an agent that was killed may lack its end. (I3, I10)
# Cause: An agent that ranks have started outlives mpirun, and TraceFile writes only at its ticks. A leave flushes nothing, and no mark tells a whole
#   part from one that is still being written.
. "$(dirname "$0")/../../lib.sh"
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1
count() { "$orrery" trace "$1" "$work/trace.json" 2>&1 | sed -n 's/.* has \([0-9]*\) operation.*/\1/p'; }
gcc -shared -fPIC "$here/slow_disk.c" -o "$work/slow_disk.so" || cannot "slow_disk.c does not compile"
short=0
for run in {1..6}; do
  preload=$( ((run % 2)) || echo "$work/slow_disk.so")
  LD_PRELOAD=$preload ORRERY_TRACE_FOLDER=$work/$run mpirun.openmpi --oversubscribe --bind-to none -n 4 "$build/examples/hello" > /dev/null ||
    cannot "the job failed"
  [ "$(count "$work/$run")" = 8 ] || ((++short))
done
((short == 0)) || broken "$short of 6 traces that were merged just after mpirun lacked operations"
held "6 of 6 traces were whole"
