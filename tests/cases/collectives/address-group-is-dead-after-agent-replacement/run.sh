#!/bin/bash
# Bug: Two ranks of one machine have a group made by `job.group(context, addresses)`. Their agent dies and is replaced, and both
#   acknowledge every event. The world then works again, but in that group every operation between the two fails for ever with
#   `peer_died`, though both are alive and have been acknowledged as back.
# Promise: docs/api.md, after the loss of the agent: "every peer is `lost`, and then `resumed` or `restarted` once its machine has
#   answered, and its groups carry messages as before." docs/contract.md 4: the application "can resume with that peer by acknowledging it".
# Cause: GroupState::reintroduce (src/rank/collective/group_state.cpp:187-195) resolves the addresses that the group was made with. The new agent
#   refuses any that is of an earlier incarnation (src/core/commands.cpp:214), and the member becomes `any_peer` for good. By that code,
#   the same befalls a member on another machine that had been restarted at any time before.
# Fix: Keep the PeerId of members that are ranks of the job, which means the same to every agent. That was tried, and the case then
#   passes. Members that are not ranks need more. The world is the control.
. "$(dirname "$0")/../../lib.sh"
native deadgroup.cpp
timeout 40 "$orrery" run --machines 1 --ranks-per-machine 2 --on-failure continue -- "$work/deadgroup" 2>&1 | tee "$work/out"
[ "$(grep -c 'world: works' "$work/out")" = 2 ] || cannot "the world did not recover"
works=$(grep -c 'addresses: works' "$work/out")
[ "$works" = 2 ] || broken "the group of addresses works at $works of 2 ranks, and the world at both"
held "the group of addresses carries messages again"
