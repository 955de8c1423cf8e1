#!/bin/bash
# Bug: A cut between machines 0 and 1 fails one MPI_Win_lock_all on machine 2, which reaches both. The next one succeeds.
#   With CONTROL=1 the cut is between machines 1 and 2, and the caller is on machine 0.
#   Machine 3 is behind the same cut, and must still get its error in time.
# Found by: cutting each pair of machines under a mix of locks.
# Kind: other
# Takes: one ordinary fault
# Promise: docs/mpi.md: a call fails if it "needs the lost rank", and then for good.
# Cause: `LockBroker::resign` (src/mpi/osc/lock_batches.cpp) fails all who wait, as they might else meet the same cut, and fail too late.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
hosts 4
bystander=9 near=0 far=1
[ -z "${CONTROL:-}" ] || bystander=1 near=1 far=2
: > "$work/said"
for m in 0 1 2 3; do
  on $m timeout -k 2 90 "$orrery" run --machines 4 --ranks-per-machine 4 --machine-index $m --meet "$(address 0):7000" \
    --on-failure continue -- "$work/ranks" $bystander "$work/cut" >> "$work/said" 2> /dev/null < /dev/null &
done
await_lines() { until (($(grep -c "$1" "$work/said") == $2)); do ((SECONDS < 80)) || cannot "too few ranks said $1"; sleep 0.05; done; }
await_lines ready 16
sever $near $far
sever 3 $far
touch "$work/cut"
await_lines outcomes 1
read -r _ first second < <(grep outcomes "$work/said")
((second)) || cannot "the second call failed too"
((first)) || broken "the first call failed at a rank that had lost nobody, and the second succeeded"
[ -z "${CONTROL:-}" ] || held "both calls succeeded"
await_lines last 1
read -r _ has_succeeded ms < <(grep last "$work/said")
((!has_succeeded && ms <= 5000)) || broken "behind the cut, the call gave $has_succeeded after $ms ms"
held "both calls succeeded, and the one behind the cut failed after $ms ms"
