#!/usr/bin/env bash
# Bug: None has shown. A program that makes and frees a window or a communicator in every step must not grow.
# Found by: the work on long jobs, by a model.
# Kind: other
# Takes: plain use, for long
# Promise: README: "Memory is bounded".
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
export OMPI_MCA_mpi_yield_when_idle=1
# The steps are so many that the 1.1 MB of a direct connection that opens late don't pass for growth.
figures=
for kind in windows communicators; do
  bytes=$(timeout 280 "$orrery" run --machines 2 --ranks-per-machine 2 -- "$work/ranks" $kind 8000 2> "$work/errors" < /dev/null)
  [ "$bytes" ] || cannot "the job of $kind did not finish: $(tail -n 1 "$work/errors")"
  figures+="$kind: $bytes; "
  ((bytes < 200)) || broken "a rank's heap grew by these bytes a step for ${figures%; }"
done
held "a rank's heap grew by these bytes a step for ${figures%; }"
