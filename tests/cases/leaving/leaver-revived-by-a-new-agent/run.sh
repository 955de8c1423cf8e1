#!/bin/bash
# Bug: A rank leaves, and its process goes on with other work. Its machine's agent then dies and is replaced. Peers, which had been getting
#   `peer_left`, are told that the rank has `restarted`. Once they acknowledge that, their sends to it succeed though nobody can ever
#   receive them, and their receives from it wait for as long as the process lives.
# Promise: docs/contract.md 1: "A receive that names it and can no longer match fails with "peer left"", and 4: "It never hangs, and it
#   never reports success unless it really succeeded."
# Cause: Only the agent knows of a leave. The launcher tells a replacement only of processes that have ended (src/launch/machine.cpp:207),
#   so the new agent seats the leaver as present (src/core/endpoint/rank_lifecycle.cpp:47), and peers take that for a successor
#   (src/core/endpoint/peer_failures.cpp:72). By the same code, a leaver whose process had exited with 1 is reported dead by the replacement.
# Fix: Have the agent tell its launcher of each leave before it completes it, and have the launcher pass that on to a replacement. Not
#   tried. With CONTROL=1 the agent is not killed, and both operations fail with `peer_left`.
. "$(dirname "$0")/../../lib.sh"
native leaver.cpp
STAGE=$work timeout 60 "$orrery" run --machines 2 --on-failure continue -- "$work/leaver" ${CONTROL:+control} > "$work/log" 2>&1 < /dev/null
cat "$work/log"
verdict=$(grep -m1 -E "^(held|broken|cannot): " "$work/log") || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
