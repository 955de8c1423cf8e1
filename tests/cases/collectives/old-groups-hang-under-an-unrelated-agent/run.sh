#!/bin/bash
# Bug: Programs started by hand share an agent, which dies. A later `Endpoint::open()` starts another, and the old endpoints attach to it. A
#   receive from a peer on another agent then waited for ever, since that peer can't tell who the endpoint is.
# Promise: docs/contract.md 4: "It never hangs, and it never reports success unless it really succeeded."
# Cause: The library resolved the old group's addresses anew, as peers in good standing.
# Fix: Such a group fails with `agent_lost`. A group of the new addresses works. With CONTROL=1 the agent is not killed.
. "$(dirname "$0")/../../lib.sh"
native unrelated.cpp
export STAGE=$work ORRERY_SECRET=$(head -c 16 /dev/urandom | base64) ORRERY_LISTEN=127.0.0.1
timeout 60 "$orrery" run -- "$work/unrelated" server > "$work/log" 2>&1 < /dev/null &
timeout 60 "$work/unrelated" client ${CONTROL:+control} > "$work/verdict" 2>&1 < /dev/null
wait
cat "$work/log" "$work/verdict"
verdict=$(grep -m1 -E "^(held|broken|cannot): " "$work/verdict") || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
