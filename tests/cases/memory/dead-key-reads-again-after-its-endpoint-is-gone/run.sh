#!/bin/bash
# Bug: A rank has read a region of an endpoint on its own machine. The owner withdraws the region and destroys that endpoint, and its process
#   goes on. If it later stores the old key in freshly allocated memory, the key can come back to life: the reader's next read succeeds,
#   with what the owner has put there since. It takes that coincidence, which the case brings about with a thousand records.
# Promise: docs/contract.md 3, "A key that is forged, withdrawn, out of bounds, without the right, or from an old incarnation gives an error
#   and touches nothing", and nothing reads "a region once its withdrawal has returned".
# Cause: A direct read trusted a word of the owner's memory that held the key. Those words were on the heap, and were freed with the
#   session. A clean leave brings no PeerReport, so the reader kept their address.
# Fix: There are no direct reads any more. The control fills the records with another value.
. "$(dirname "$0")/../../lib.sh"
native keyword.cpp
job() { timeout 30 "$orrery" run --machines 1 --ranks-per-machine 2 -- "$work/keyword" "$1" 2>&1; }
job control | tee "$work/out"
grep -q "holds 1111" "$work/out" || cannot "the control failed"
for round in 1 2 3; do
  job key | tee "$work/out"
  grep -q "gave success" "$work/out" && broken "a read with a withdrawn key, from an endpoint that has left, succeeded"
  grep -q "the last read gave" "$work/out" || broken "the job ended or hung before the last read had returned"
done
held "the dead key gave an error 3 times"
