#!/bin/bash
# Bug: A rank is stopped, and its machine's agent dies and is replaced. Peers are told that the rank has `restarted`, though it has not run
#   since. Once they acknowledge that, their sends to it succeed and their receives from it wait for ever, however long it stays stopped.
# Promise: docs/contract.md 4: "It never hangs, and it never reports success unless it really succeeded", and "A rank that computes for
#   minutes without a call is alive; a stopped one is not".
# Cause: A new agent seats every rank as present before its process attaches (src/core/endpoint/rank_lifecycle.cpp:47 and 163), and watches the
#   pulse only of those that have a session (src/agent/sessions.cpp:113). A stopped process never attaches again, so nothing ever times it.
# Fix: Have the launcher tell a replacement which ranks had attached. List those as stopped until they attach again, or declare them stopped
#   after a lease. Not tried. With CONTROL=1 the agent is not killed, and both operations fail with `peer_stopped`.
. "$(dirname "$0")/../../lib.sh"
native stopped.cpp
STAGE=$work timeout 60 "$orrery" run --machines 2 --on-failure continue -- "$work/stopped" ${CONTROL:+control} > "$work/log" 2>&1 < /dev/null
cat "$work/log"
verdict=$(grep -m1 -E "^(held|broken|cannot): " "$work/log") || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
