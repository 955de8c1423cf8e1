#!/bin/bash
# Expected: If a wrapper cuts a rank of Open MPI 5 off from the launcher's port, the job fails and says why, and the rank computes nothing.
# Happens: Rank 0 runs as a world of one until another rank's failure stops it. If only rank 0 is cut off, it runs to its end.
# Cause: Open MPI 5 takes PMIX_ERR_UNREACH from PMIx_Init to mean that it was started by hand.
. "$(dirname "$0")/../../lib.sh"
other_mpi openmpi-5 "$here/../mpi-ranks-run-alone-behind-a-wrapper-that-clears-the-environment/work.c"
hosts 1
unset ORRERY_SECRET
# refused WRAPPER REASON: only rank 0 is wrapped.
refused() {
  on 0 timeout -k 5 90 "$orrery" run --machines 2 -- bash -c "((ORRERY_RANK == 0)) && $1 $work/openmpi-5 && exit; exec $work/openmpi-5" > "$work/said" 2>&1 < /dev/null
  status=$?
  ((status == 1)) && grep -aq "its wrapper has $2" "$work/said" && ! grep -aq 'world of 1$' "$work/said" ||
    { cat "$work/said"; broken "behind '$1' the job ended with $status"; }
}
refused "unshare -n" "moved it to another network"
refused "env -i HOME=$work" removed
refused 'unset ${!PMIX_SERVER_URI*} &&' removed
held "rank 0 did not run alone"
