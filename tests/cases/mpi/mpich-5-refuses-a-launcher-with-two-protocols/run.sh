#!/bin/bash
# Expected: A program built with MPICH 5 runs as one job. Where the job has no server, it fails and says why.
# Happens: MPI_Init fails with "Auto-detection of PMI version failed". Without a server it says only "PMI_Init returned -1".
# Cause: MPICH 5 chooses its protocol by the variables that it finds, and the launcher sets those of both.
. "$(dirname "$0")/../../lib.sh"
other_mpi mpich-5 "$here/../mpich-ranks-run-alone/world.c"
hosts 1
unset ORRERY_SECRET
job() { on 0 timeout -k 5 60 "$orrery" run --machines 2 --ranks-per-machine 2 "$@" -- sh -c "$work/mpich-5" > "$work/said" 2>&1 < /dev/null; }
job && (($(grep -ac 'in a world of 4$' "$work/said") == 4)) || { cat "$work/said"; broken "the ranks did not run as one job"; }
! job --pmix off && ! grep -aq 'in a world of' "$work/said" || broken "the ranks ran without a server"
grep -aq 'give it --pmix on' "$work/said" || { cat "$work/said"; broken "no reason was given"; }
held "the ranks ran as one job, and failed with a reason without a server"
