#!/usr/bin/env bash
# Bug: A receive is freed and left to MPI_Finalize, and a cut of half a second delays its message. The receive is cancelled first, so the message is lost
#   with no error, and the job's status is 0.
# Promise: docs/contract.md 4: a cut of up to 2 s causes no error or loss.
# Cause: The barrier in MPI_Finalize takes other paths than the message, and so proves only that it was sent. With CONTROL=1 there is no cut.
# Fix: src/mpi/pml/farewell.cpp has the ranks meet again once their sends have arrived, if any has a receive left.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
hosts 4
export OMPI_MCA_mpi_yield_when_idle=1
ranks=(1 2 1 4)
: > "$work/job"
for m in 0 1 2 3; do
  on $m timeout -k 3 60 "$orrery" run --machines 4 --ranks-per-machine "${ranks[m]}" --machine-index $m --meet "$(address 0):25000" \
    -- "$work/ranks" "$work/go" >> "$work/job" 2>&1 < /dev/null &
done
for _ in {1..300}; do (($(grep -c ^ready "$work/job") == 8)) && break; sleep 0.1; done
(($(grep -c ^ready "$work/job") == 8)) || cannot "the job did not start"
[ -n "${CONTROL:-}" ] || sever 0 2
touch "$work/go"
[ -n "${CONTROL:-}" ] || { sleep 0.5; heal; }
wait
cat "$work/job"
grep -q 'answer is 42' "$work/job" || broken "the message did not arrive"
held "the message arrived"
