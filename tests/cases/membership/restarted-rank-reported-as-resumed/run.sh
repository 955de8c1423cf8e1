#!/bin/bash
# Bug: While a rank computes, another rank of its machine is killed and restarted, and then their agent dies and is replaced. The first rank
#   is told that its neighbour has `resumed`, and never that it was `restarted`. So it takes a new process, with none of the old one's
#   state, for the peer that it knew. Even without a restart, the neighbour is `resumed` though its incarnation is new, its keys are dead
#   and its unreceived messages are gone.
# Promise: types.hpp: "resumed: The same incarnation is back", and "restarted: A successor has joined". docs/contract.md 1: "Every start of
#   a rank is a new incarnation", and 4: "When a cut heals or a rank restarts, the application gets an event".
# Cause: A new agent compares a returning peer with what it presumed itself (src/core/endpoint/peer_failures.cpp:347), which for its own machine is
#   its own first generation. The library drops the old agent's untaken events (PeerLog::start_over), and corrects the new ones only for a
#   peer whose return the application has acknowledged before (src/rank/session/peer_log.cpp:24). By the same code, a rank that joined after a
#   remote peer's restart is told `restarted` for that peer, though it is the same.
# Fix: Have the library know the incarnation of each rank that the application is in good standing with, from the time that it attaches, and
#   judge every return by that. For a rank of its own machine the answer is always `restarted`. Not tried. With CONTROL=1 the agent is not
#   killed.
. "$(dirname "$0")/../../lib.sh"
native resumed.cpp
STAGE=$work timeout 90 "$orrery" run --ranks-per-machine 2 --on-failure restart -- "$work/resumed" ${CONTROL:+control} > "$work/log" 2>&1 < /dev/null
cat "$work/log"
verdict=$(grep -m1 -E "^(held|broken|cannot): " "$work/log") || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
