#!/bin/bash
# Bug: While the machine of one origin is paused amid long accumulates, their target answers no other origin, for the whole pause.
#   With CONTROL=1 the paused rank is idle.
# Found by: the independent test of MPI, by a model.
# Promise: 5, and 4: "Peers that were not involved carry on throughout".
# Cause: By the code, that origin's unfinished parcels take all eight receives of the exchange (src/mpi/osc/exchange.cpp).
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
mode=into
[ -z "${CONTROL:-}" ] || mode=idle
timeout -k 2 100 "$orrery" run -v --machines 3 -- "$work/ranks" $mode "$work/end" > "$work/job" 2>&1 < /dev/null &
for _ in {1..600}; do grep -qs '^started' "$work/job" && break; sleep 0.05; done
paused=$(sed -nE 's/^orrery: (the agent of machine|rank) 2 is process ([0-9]+).*/\2/p' "$work/job")
[ "$(wc -w <<< "$paused")" = 2 ] || cannot "the job did not start"
for _ in {1..12}; do
  sleep 0.7
  [ -n "$(jobs -pr)" ] || break
  kill -STOP $paused
  sleep 1.2
  kill -CONT $paused
done
touch "$work/end"
wait
said=$(grep 'two bystanders' "$work/job") || cannot "the job gave no verdict"
[[ $said == "0 atomics"* ]] || broken "$said"
held "$said"
