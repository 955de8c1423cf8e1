#!/bin/bash
# Bug: A neighbour keeps eight small writes or atomics in flight to pages of a rank that each take 20 ms to come in. For as long as that goes on, nothing that
#   the rank posts is started, though every page comes: no error for a dead peer, no receive, and no withdrawal of that region.
# Promise: 4, "completes with an error within 5 seconds. It never hangs", and 5. (B12, B13)
# Cause: A round takes commands before it lifts holdups (Agent::serve_round, Agent::poll). The lift sends the accesses that were put off again, and the same round's flush
#   begins the next holdup. So Engine::takes_command_of is never true. With CONTROL=1 the neighbour has one write in flight.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
timeout 60 "$orrery" run --pmix off --machines 2 --ranks-per-machine 2 --on-failure continue -- "$work/case" > "$work/log" 2>&1 < /dev/null
read -r _ took cause < <(grep '^result:' "$work/log") || { cat "$work/log"; cannot "the program gave no result"; }
((${took%.*} < 5)) || broken "the send to a dead rank ended after $took s, when the writes did ($cause)"
held "the send to a dead rank ended after $took s ($cause)"
