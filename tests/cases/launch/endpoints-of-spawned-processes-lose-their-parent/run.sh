#!/bin/bash
# Bug: Under Open MPI 5's mpirun, a program starts a worker with MPI_Comm_spawn, and both open endpoints and trade their addresses. Their send and receive
#   fail with `peer_unreachable`, on one host and without a fault. That worked at 1eade504, and still does under Open MPI 4's mpirun.
# Found by: the independent test of the fixes to jobs' secrets, by a model.
# Kind: false loss
# Takes: plain use (Open MPI 5's mpirun, and MPI_Comm_spawn)
# Promise: docs/running.md: endpoints under mpirun share "mpirun's random key for the job". Only under srun is the secret said to be derived.
# Cause: This mpirun sets no OMPI_MCA_orte_precondition_transports, so find_shared_secret in src/bootstrap/outside_job.cpp takes the user's phrase. It now derives
#   the secret from PMIX_NAMESPACE, which ends in "@1" for the parent and "@2" for the child.
# Fix: In name_whole_job, leave out the number after the "@" of such a name, as the step's number is left out under Slurm.
# Seen: 5 of 5 runs. The control, in which mpirun starts both: 0 of 2. At 1eade504: 0 of 3.
. "$(dirname "$0")/../../lib.sh"
prefix=$checkout/build/other-mpis/openmpi-5
[ -x "$prefix/bin/mpicc" ] || lacks "openmpi-5; see tools/install-other-mpis.sh"
OMPI_CC=gcc "$prefix/bin/mpicc" -O1 "$here/spawn.c" -I"$checkout/include" -L"$build/lib" -lorrery \
  -Wl,-rpath,"$build/lib:$prefix/lib" -o "$work/spawn" || cannot "spawn.c does not compile"
hosts 1
unset ORRERY_SECRET
ranks=1
[ -z "${CONTROL:-}" ] || ranks=2
said=$(HOME=$work on 0 timeout -k 5 30 "$prefix/bin/mpirun" --allow-run-as-root --oversubscribe --bind-to none -n $ranks "$work/spawn" 2>&1 < /dev/null)
[ "$(grep -c '^process' <<< "$said")" = 2 ] || cannot "no verdict: $said"
[[ $said == *success*success* ]] || broken "${said//$'\n'/; }"
held "the message arrived"
