#!/bin/bash
# Bug: Two jobs talk in a group made of addresses. One's agent dies and is replaced, and both acknowledge every event. The survivor gets no
#   event about the other job's endpoint, and its send to it succeeds. But the other side has lost it for good: it never hears of a return,
#   doesn't match that message to the member, and can't answer. So the survivor's receive waits for ever, with no error and no event to tell
#   it that it must hand over its new address.
# Promise: docs/api.md, after the loss of the agent: "every peer is `lost`, and then `resumed` or `restarted` once its machine has answered,
#   and its groups carry messages as before." docs/contract.md 4: "When a cut heals or a rank restarts, the application gets an event, and
#   can resume with that peer by acknowledging it", and "It never hangs".
# Cause: A machine of another job is looked up by its agent's incarnation (src/core/membership/directory.cpp:13), so a successor is one more
#   stranger, and the old record stays lost. On the other side, GroupState::reintroduce (src/rank/collective/group_state.cpp) resolves the member anew
#   as a peer in good standing.
# Fix: Look strangers up by job and machine, so that Succession settles their cards like any others. Not tried. With CONTROL=1 the agent is
#   not killed.
. "$(dirname "$0")/../../lib.sh"
native jobs.cpp
export STAGE=$work ORRERY_SECRET=$(head -c 16 /dev/urandom | base64)
for role in server client; do
  timeout 60 "$orrery" run --on-failure continue -- "$work/jobs" $role ${CONTROL:+control} >> "$work/log" 2>&1 < /dev/null &
done
wait
cat "$work/log"
verdict=$(grep -m1 -E "^(held|broken|cannot): " "$work/log") || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
