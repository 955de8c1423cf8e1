#!/bin/bash
# Bug: With `ulimit -n 1024`, a rank opens about 30 further endpoints, all of which succeed, and then sends a large message within its
#   machine. The message never arrives and never fails. It still hangs after the endpoints have been closed and the agent has 960 descriptors
#   free, and later blocks of any rank may hang on the same lanes. Anything else that leaves the agent short for a moment does the same,
#   such as the lanes of a large job.
# Promise: contract.md 5: "Between live, connected peers, a posted transfer finishes within twice its wire time plus 50 ms". architecture.md:
#   there are fewer couriers "if descriptors are short", and "Nothing depends on a courier".
# Cause: src/agent/bulk/bulk_lanes.cpp:68 opens a local lane on make_doorbell() without looking whether that failed. Poller::watch
#   (src/agent/poller.hpp:50) ignores the failure too, so the lane never gets a turn, and it is still given slices. Puller::tick
#   (src/core/transfer/puller.cpp:80) times no local slice. The couriers make it easy to get there: src/agent/sessions.cpp:173-175 means to
#   leave half of the descriptors free, but divides by the sessions so far, so the shares add up to more than all of them.
# Fix: Open the local lanes when the agent starts, which was tried and makes this case pass. Count the couriers that exist against their
#   half, which alone is not enough, as the case also lowers the agent's limit. The timer of a throttled lane
#   (src/agent/alarm.hpp:23) is unchecked in the same way.
# Control: `run.sh CHECKOUT control` opens 4 endpoints, and passes.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
endpoints=45 left=1
[ "${2:-}" = control ] && endpoints=4 left=
# --poll gives the eight couriers and lanes of a pinned job, without pinning.
(ulimit -n 1024 && timeout -k 2 30 "$orrery" run --poll -- "$work/case" $endpoints 1024 $left) > "$work/out" 2>&1
cat "$work/out"
missing=$(sed -n 's/^missing blocks: //p' "$work/out")
[ -n "$missing" ] || cannot "the job did not run to its end"
((missing > 0)) && broken "$missing of 2 local blocks had not arrived after 5 s or more"
held "both blocks arrived"
