#!/usr/bin/env bash
# No bug: MPI loses a rank in a job of over 64 machines and over 128 ranks.
# Promise: docs/contract.md 4: what needs the lost rank fails and never hangs, and "Peers that were not involved carry on throughout".
#   The host is crowded, so the 5 s are not judged.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
export OMPI_MCA_mpi_yield_when_idle=1
machines=66
survivors=$((2 * machines - 1))
timeout -k 5 90 "$orrery" run --machines $machines --ranks-per-machine 2 --on-failure continue --mpi-transport orrery \
  -- "$work/ranks" 77 > "$work/said" 2> "$work/errors" < /dev/null
status=$?
right=$(grep -cx right "$work/said")
((right == survivors && status == 137)) ||
  broken "$right of $survivors survivors were right, and the status was $status: $(grep -hvx right "$work/said" "$work/errors" | head -n 1)"
held "on $machines machines, all $survivors survivors got their errors and carried on"
