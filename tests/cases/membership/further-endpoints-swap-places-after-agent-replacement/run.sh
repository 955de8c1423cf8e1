#!/bin/bash
# Bug: Several endpoints from Endpoint::open() live on one machine, whose agent dies and is replaced. Their peers get `lost` and
#   `restarted` for each, and acknowledge. A send to one of them then succeeds, but is received by another one, in another process.
#   Messages from them are put down to the wrong member in the same way.
# Promise: docs/contract.md 1, "A receive reported complete holds exactly the bytes sent", and 4, "it never reports success unless it really
#   succeeded". types.hpp: "restarted: A successor has joined. Acknowledge it to address the successor." docs/api.md: after the
#   replacement "its groups carry messages as before".
# Cause: A further endpoint attaches again with `no_slot` (src/rank/session/watchdog.cpp:75), and the new agent gives out slots in the order of
#   arrival (src/core/endpoint/rank_lifecycle.cpp:52-58). Other machines name an endpoint by machine and slot, and take whoever sits in that
#   slot under the new agent for the successor (src/core/endpoint/peer_failures.cpp:58-102). A newly opened endpoint can inherit a slot too.
# Fix: Have a survivor ask for its old slot, and have the new agent give fresh endpoints only slots that no earlier agent has used. That was
#   not tried. A blunt way was tried, which is never to report a successor in a slot that is not a rank's. It ends the wrong deliveries, but
#   fails 10 existing tests of the core and the simulation. It fails this case too, in which every message must reach its member.
. "$(dirname "$0")/../../lib.sh"
native swap.cpp
for round in 1 2 3; do
  timeout 35 "$orrery" run --machines 2 --ranks-per-machine 4 --on-failure continue -- "$work/swap" > "$work/out" 2>&1
  cat "$work/out"
  wrong=$(grep -c MISDELIVERED "$work/out")
  [ "$wrong" -gt 0 ] && broken "$wrong of 4 messages were received by another endpoint than the one they were sent to"
  [ "$(grep -c '^send to member' "$work/out")" = 4 ] || cannot "the job did not get as far as its sends"
  arrived=$(grep -c 'got the message' "$work/out")
  ((arrived == 4)) || broken "only $arrived of 4 messages reached their members after the replacement"
done
held "all 12 messages reached their members"
