#!/bin/bash
# Bug: An endpoint that is not a rank sends message 1 to a rank on another machine, and the send succeeds. The receiver's agent dies
#   and is replaced while the receiver computes. The sender acknowledges the restart and sends message 2. The receiver's first receive
#   succeeds with message 2. It has seen no error, has acknowledged nothing, and never gets an event about that sender.
#   It takes a link with some latency, so the case uses the profile `long-haul`. In the control the sender is a rank, and the receive fails.
# Promise: docs/contract.md 2, "A failure leaves no silent hole: no receive skips a lost message and takes a later one, unless the
#   application has been told of the failure and has acknowledged it." docs/api.md, after the loss of the agent: "every peer is `lost`".
# Cause: The new agent estranges a survivor only from the members that it knows of when the survivor attaches (src/core/engine.cpp:47,
#   src/core/endpoint/peer_failures.cpp:232). Those are the job's ranks, and other endpoints only if their machine's roster has come already.
#   GroupState::reintroduce (src/rank/collective/group_state.cpp:180) then resolves and enrolls the other members as peers in good standing.
# Fix: Estrange a survivor from every peer that it had before. For example, a survivor's endpoint could treat each peer that is not a rank
#   as lost and resumed when the agent first learns of it, until the survivor has acknowledged its own return. A rough form of that, in the
#   agent's answer to a resolve, was tried, and the case then passes, but one batch of the simulation's seeds in the existing tests fails. A
#   full fix must also cover a group that is first used later.
. "$(dirname "$0")/../../lib.sh"
native hole.cpp
job() { timeout 25 "$orrery" run --machines 2 --ranks-per-machine 1 --network long-haul --on-failure continue -- "$work/hole" "$1" 2>&1; }
job control | tee "$work/out"
grep -q "first receive failed" "$work/out" || cannot "the control did not fail its receive"
for round in 1 2 3; do
  job further | tee "$work/out"
  grep -q "got number 2" "$work/out" && broken "a receive skipped message 1 and took message 2, with no error and no acknowledgement"
  grep -q "first receive" "$work/out" || cannot "the job did not get as far as its receive"
done
held "no receive of 3 skipped the lost message"
