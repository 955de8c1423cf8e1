#!/bin/bash
# Expected: An MPI program behind a script, on more than 16 simulated machines, gets no PMIx server, and so fails and says why. Running as one job
#   would be right too.
# Happens: With Open MPI 5, each of the 17 ranks runs as a world of one. The job ends with 0, and nothing is said. `--pmix off` does the same.
# Cause: The launcher relies on OMPI_MCA_schizo and OMPI_MCA_ess. Open MPI 5 has neither framework, and takes PMIX_ERR_UNREACH from PMIx_Init to
#   mean that it is alone.
. "$(dirname "$0")/../../lib.sh"
other_mpi openmpi-5 "$here/ring.c"
hosts 1
unset ORRERY_SECRET
# job RANKS OPTIONS...: succeeds if they ran as one job.
job() {
  local ranks=$1; shift
  on 0 timeout -k 5 90 "$orrery" run --machines "$ranks" "$@" -- sh -c "${before:-} $work/openmpi-5" > "$work/said" 2>&1 < /dev/null
  status=$?
  ((status == 124)) && broken "the job did not end in 90 s"
  alone=$(grep -ac 'in a world of 1$' "$work/said")
  ((alone == 0)) || broken "$alone of $ranks ranks ran as a world of one, and the job ended with $status"
  ((status == 0 && $(grep -ac "^right in a world of $ranks$" "$work/said") == ranks))
}
for shape in 17 "2 --pmix off"; do
  job $shape || { ((status != 0)) && grep -aq 'give it --pmix on' "$work/said"; } || { cat "$work/said"; broken "no reason was given, and the job ended with $status"; }
done
# libpmix refuses by itself too, for a library that reads none of Open MPI's variables.
! before='unset OMPI_MCA_pmix;' job 2 --pmix off && grep -aq 'PMIx server' "$work/said" || { cat "$work/said"; broken "libpmix did not refuse"; }
job 2 || { cat "$work/said"; broken "with a server, the job ended with $status"; }
held "no rank ran alone"
