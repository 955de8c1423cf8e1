#!/bin/bash
# Bug: A rank leaves while one machine is cut off, and a second is cut off while it waits. The call takes about 6 s here, and by the code up
#   to 8 s, though it had its error from the first machine after 3.5 s. The simulation shows late leaves without a flush too, as in its
#   seeds 1003741, 1045729, 7006328 and 7030152, and 8020873 with `--leavers`. With more than 64 machines, where the notice may wait 3 s for
#   its turn, about one seed in 120 of `--machines 70 --leavers` does, such as 7601025.
# Promise: docs/contract.md 4: "Any operation involving a crashed or cut-off peer completes with an error within 5 seconds", and "Nothing
#   else restarts or extends the clock." docs/limits.md admits this.
# Cause: Session::leave (src/rank/session/session.cpp:153-154) first waits for the flush, and only then starts the farewell, with a lease of its
#   own. In the agent, Tenancy::dismiss (src/core/endpoint/rank_lifecycle.cpp:233-238) goes on waiting for every other machine, and for unfinished
#   sends, when `untold_peer` has decided the result already.
# Fix: Give the leave command a deadline, counted from the call. Once the result is an error, stop waiting for listeners at that deadline.
#   The frames stay in the streams, so nobody loses by it. A send that still awaits an answer needs no more than its buffer let go, as in
#   Outbox::forsake. Not tried. The case doesn't run the seeds above. A passing seed proves nothing once the protocol's timing has changed,
#   so the fix needs a scripted test of a leave without a flush. With CONTROL=1 there is no second cut.
. "$(dirname "$0")/../../lib.sh"
native leave.cpp
hosts 3
export STAGE=$work
await() { timeout ${2:-30} sh -c "until [ -e '$work/$1' ]; do sleep 0.005; done" || { cat "$work/log"; cannot "the job never reached '$1'"; }; }
for ((m = 0; m < 3; ++m)); do
  on $m timeout 100 "$orrery" run --machines 3 --machine-index $m --meet "$(address 0):7000" --on-failure continue \
    -- "$work/leave" ${CONTROL:+control} >> "$work/log" 2>&1 < /dev/null &
done
await ready
sever 1 0; sever 1 2
touch "$work/cut"
sleep 2.7
[ -n "${CONTROL:-}" ] || sever 2 0
await done 80
cat "$work/log"
verdict=$(grep -E "^(held|broken|cannot): " "$work/log" | sort -s -t: -k1,1 | grep -m1 .) || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
