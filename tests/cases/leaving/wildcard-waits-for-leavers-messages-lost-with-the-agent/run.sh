#!/bin/bash
# Bug: Workers send their results and leave, with success. The receiver's agent is then replaced while it computes, so the results are gone.
#   A wildcard in the group of the workers neither matches nor fails, though nothing has been acknowledged. A named receive gets `agent_lost`.
# Promise: docs/contract.md 4, "It never hangs". docs/api.md: with a successor agent "every peer is `lost`", and the messages of a leaver
#   stay receivable or naming it gives `agent_lost`.
# Cause: Inbox::loss_of_member (src/core/message/receiver.cpp) looks only at estranged members. Leavers are not estranged, and the endpoint's
#   own loss counts only if it is a member. Endpoints::obstacle has the rule for named receives. With CONTROL=1 the agent is not killed.
. "$(dirname "$0")/../../lib.sh"
native gather.cpp
timeout 25 "$orrery" run --machines 3 --ranks-per-machine 1 --on-failure continue -- "$work/gather" > "$work/log" 2>&1 < /dev/null
cat "$work/log"
[ "$(grep -c "sent and left" "$work/log")" = 2 ] && grep -q ^wildcard: "$work/log" || cannot "the job did not get as far"
grep -q "wildcard: timed_out" "$work/log" && broken "a wildcard waited for 8 s for confirmed messages that had gone with the agent"
held "$(grep ^wildcard: "$work/log")"
