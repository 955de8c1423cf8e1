#!/usr/bin/env bash
# Bug: A program that is being ported, or that uses an MPI library, calls `Job::join` and then `MPI_Init`. Under mpirun and srun, `MPI_Init`
#   aborts. The same program works under `orrery run`, and under mpirun if the two calls are swapped.
# Promise: README.md: "`mpirun ./hello` and `srun --mpi=pmix ./hello` work too." No document speaks of using both libraries, or of an order.
# Cause: src/bootstrap/pmix_client.cpp:21 calls PMIx_Finalize at the end of the join, and a process can't connect to its server a second time.
# Fix: Keep the PMIx session until the process exits. Finalizing from `atexit` was tried, and makes the case pass. So does CONTROL=1, with
#   which the program holds a PMIx session of its own across the join.
. "$(dirname "$0")/../../lib.sh"
command -v mpirun.openmpi > /dev/null || lacks "Open MPI"
native ranks.cpp -DOMPI_SKIP_MPICXX $(mpicxx.openmpi --showme:compile) $(mpicc.openmpi --showme:link) $(pkg-config --cflags --libs pmix)
hosts 1  # Open MPI listens on every interface.
unset ORRERY_SECRET
TMPDIR=$work on 0 timeout 40 mpirun.openmpi --allow-run-as-root --oversubscribe --bind-to none -n 2 "$work/ranks" ${CONTROL:+hold} \
  > "$work/job" 2>&1 < /dev/null
status=$?
grep -q '^joined' "$work/job" || cannot "the ranks did not join"
done=$(grep -c '^both work' "$work/job")
((status == 0 && done == 2)) || broken "$done of 2 ranks got through MPI_Init, and mpirun ended with $status"
held "both libraries worked"
