#!/bin/bash
# Bug: One rank is flooded up to the cap on envelopes. Its process then opens a further endpoint, which is flooded too. That takes the share that is
#   reserved for the machine's other rank. This rank has no message waiting, yet even an empty send to it now waits for its receive, and a probe fails
#   with envelope_limit. A program that waits for such a send, or polls with probe, hangs. All settings are the defaults.
# Promise: contract.md: the cap is "2^21 per machine, with a share reserved for each rank". memory.md: "An eighth of the cap is reserved, in equal
#   shares for the machine's ranks, so a flooded rank can't take its neighbours' room."
# Cause: src/core/message/admission.cpp:140-149. Room is set aside only for the seats that exist when the shared part fills, and for at most 16 or
#   twice the ranks. But every endpoint gets a reserve of its own, out of whatever is left below the cap. By the code, claims at the cap do the same,
#   as Inbox::match_without_keeping counts them with no look at the room.
# Fix: Never let an endpoint's own reserve reach into the unused reserves of the ranks: subtract those from `limit - total`. Not tried.
# Control: `run.sh CHECKOUT 0` opens no further endpoint, and passes.
. "$(dirname "$0")/../../lib.sh"
native reserve.cpp
for engines in 1 2; do
  ORRERY_ENGINES=$engines timeout 100 "$orrery" run --machines 2 --ranks-per-machine 2 -- "$work/reserve" "${2:-1}" > "$work/out" 2>&1
  cat "$work/out"
  grep -q 'is stuck' "$work/out" && broken "an empty send waited for 5 s, to a rank with 0 envelopes waiting"
  grep -q 'completed' "$work/out" || cannot "the job did not run"
done
held "an empty send to the rank with 0 envelopes completed"
