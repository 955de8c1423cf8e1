#!/bin/bash
# Bug: A rank has many receives posted for a live peer. News of many other peers then freezes its agent until its own ranks kill it, so
#   every request on that machine fails with `agent_lost`, and its unreceived messages are lost. It takes no fault: a first message to a
#   machine that has had 5,000 short-lived endpoints does it, with 40,000 receives posted. So do 64 ranks that die or leave together, with a
#   million posted. With 100,000 posted, those 64 deaths stop all traffic for a second.
# Promise: docs/contract.md 4: "Peers that were not involved carry on throughout", and 5: "Between live, connected peers, a posted transfer
#   finishes within twice its wire time plus 50 ms".
# Cause: Every member frame that tells of a leave or a loss collects and sorts all the posted receives of every endpoint
#   (src/core/endpoint/peer_failures.cpp:102 and 310, src/core/message/receiver.cpp:151, src/core/match/posted_queue.cpp:55). A loss also walks all
#   unexpected messages (losses.cpp:300), and both walk the pools of the outbox and the puller. A roster repeats every endpoint that ever
#   left, and all the frames of one read are handled without a tick or a pulse.
# Fix: Do nothing for the leave of a member that was unknown or has no operation. Count receives and messages by peer, so that news of a
#   peer with none costs nothing, and sweep once for all the news of a round. Not tried. With CONTROL=1 only 100 receives are posted.
. "$(dirname "$0")/../../lib.sh"
native burst.cpp
for stage in "roster 2" "deaths 64"; do
  read -r mode ranks <<< "$stage"
  mkdir "$work/$mode"
  STAGE=$work/$mode timeout 50 "$orrery" run --machines 2 --ranks-per-machine "$ranks" --on-failure continue \
    -- "$work/burst" "$mode" ${CONTROL:+control} 2>&1 < /dev/null | grep -v "carrying on" | tee -a "$work/log"
done
verdict=$(grep -m1 "^broken: " "$work/log") && broken "${verdict#*: }"
[ "$(grep -c "^held: " "$work/log")" = 2 ] || cannot "the program gave no verdict"
held "machine 0 carried on in both stages"
