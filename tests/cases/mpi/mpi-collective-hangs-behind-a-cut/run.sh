#!/usr/bin/env bash
# Bug: MPI runs over Orrery on four machines, and the path between two of them is cut. Their ranks get an error from MPI_Allreduce. The other
#   two have lost nobody, and wait in it for ever.
# Promise: docs/contract.md 4: "Any operation involving a crashed or cut-off peer completes with an error within 5 seconds. It never hangs".
# Cause: A cut is seen only at its two ends.
# Fix: A rank tells the others of each loss that they might not see (src/mpi/pml/peers.cpp).
. "$(dirname "$0")/../../lib.sh"
mpicc.openmpi "$here/ranks.c" -o "$work/ranks" || cannot "ranks.c does not compile"
hosts 4
export OMPI_MCA_mpi_yield_when_idle=1
for m in 0 1 2 3; do
  on $m timeout -k 5 30 "$orrery" run --mpi-transport orrery --on-failure continue --machines 4 --machine-index $m --meet "$(address 0):7000" \
    -- "$work/ranks" >> "$work/job" 2>&1 < /dev/null &
done
for _ in {1..300}; do [ "$(grep -c '^ready' "$work/job")" = 4 ] && break; sleep 0.05; done
grep -q '^ready' "$work/job" || cannot "the job did not start"
sever 2 3
cut=$(date +%s%3N)
wait
grep -q '^wrong' "$work/job" && broken "a reduction gave a wrong sum"
told=$(awk -v cut="$cut" '/^failed/ && $3 - cut < 5000' "$work/job" | wc -l)
((told == 4)) || broken "$told of 4 ranks got an error within 5 s"
[ "$(grep -c '^finalized' "$work/job")" = 4 ] || broken "not every rank got through MPI_Finalize"
held "all 4 ranks got an error within 5 s, and finalized"
