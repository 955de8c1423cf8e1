#!/bin/bash
# Bug: Over Orrery, a rank cancels the middle one of a million unmatched sends. Its receiver matches nothing else for over 200 ms, and the cancel takes as long.
# Found by: a measurement of mpi-cancel-amid-a-million-sends-delays-other-ranks, by a model.
# Kind: late transfer
# Takes: plain use
# Promise: The contract, 5: a posted transfer finishes within twice its wire time plus 50 ms.
# Cause: SequenceIndex::find took in all the envelopes that it passed, in one step. CONTROL=1 cancels the oldest instead.
. "$(dirname "$0")/../../lib.sh"
mpi_program middle.c
times=
for _ in 1 2 3; do
  took=$(timeout 90 "$orrery" run --mpi-transport orrery --machines 2 -- "$work/middle" $((${CONTROL:-0} ? 0 : 500000)) 2> "$work/errors" < /dev/null) ||
    cannot "the job failed: $(tail -n 1 "$work/errors")"
  ((took > 80)) || held "the cancel took $took ms"
  times+=" $took"
done
broken "in three jobs, the cancel took so many ms:$times"
