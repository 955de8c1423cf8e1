#!/bin/bash
# Bug: A process is stopped for 4.5 s, runs again, and acknowledges its events. From then on, the first operation of every job that is
#   started later and is given its address fails with `peer_stopped`, though it is running and no fault has befallen that job.
# Promise: types.hpp: an address is "All that is needed ... to reach one incarnation of an endpoint" (A39), and causes are true (A38).
#   docs/contract.md 4: "Peers that were not involved carry on throughout". Promise 5: between live, connected peers a transfer finishes.
# Cause: Losses::presume (src/core/endpoint/peer_failures.cpp) guesses the life from the address's generation, and Losses::update takes the
#   first roster's real life for a loss. With CONTROL=1 the stop lasts 1 s.
. "$(dirname "$0")/../../lib.sh"
native jobs.cpp
cd "$work"
export ORRERY_SECRET=$(head -c 16 /dev/urandom | base64)
"$orrery" run --on-failure continue -- ./jobs server > server.log 2>&1 < /dev/null &
for _ in {1..200}; do [ -s server ] && break; sleep 0.05; done
[ -s server ] || cannot "the server did not start"
kill -STOP "$(cat server)"; sleep $([ -n "${CONTROL:-}" ] && echo 1 || echo 4.5); kill -CONT "$(cat server)"
sleep 8
for _ in 1 2 3; do timeout 15 "$orrery" run -- ./jobs client >> log 2>&1 < /dev/null; done
cat log
[ "$(grep -c ^client log)" = 3 ] || cannot "the clients did not run"
sent=$(grep -c "client: sent" log)
((sent == 3)) || broken "$((3 - sent)) of 3 new jobs could not send to a process that had been running again for 8 s"
held "all 3 clients sent their message"
