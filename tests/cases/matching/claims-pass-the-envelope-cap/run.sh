#!/bin/bash
# Bug: A rank at the cap on envelopes claims the messages that are held back, and receives none yet. Each claim is counted, so the machine passes the cap
#   without bound and the other ranks' reserves are gone. An empty send to a rank with nothing waiting then waits for its receive, so a program that
#   waits for that send first hangs. The case lowers the cap to 1,024.
# Promise: docs/contract.md: envelopes have a cap, "with a share reserved for each rank". docs/memory.md: "a flooded rank can't take its neighbours' room".
# Cause: Inbox::match_without_keeping (src/core/message/receiver.cpp:335) counts a claimed envelope with no look at the room, and Admission::room_for
#   (src/core/message/admission.cpp:148) limits every reserve by what is left below the cap.
# Fix: Leave claimed envelopes out of the count, as the limit on requests bounds them already. Or give a rank its unused reserve whatever the total is.
#   Not tried. It goes with flooded-endpoint-takes-a-ranks-reserve. With CONTROL=1 nothing is claimed, and the case passes.
. "$(dirname "$0")/../../lib.sh"
native claims.cpp
timeout 60 "$orrery" run --machines 2 --ranks-per-machine 2 --envelope-limit 1K -- "$work/claims" > "$work/out" 2>&1 < /dev/null
cat "$work/out"
envelopes=$(sed -n 's/^envelopes //p' "$work/out")
grep -q 'is stuck' "$work/out" && broken "the agent kept $envelopes envelopes under a cap of 1,024, and an empty send to an idle rank waited for 5 s"
grep -q completed "$work/out" || cannot "the job did not run"
held "an empty send to the idle rank completed, with $envelopes envelopes kept"
