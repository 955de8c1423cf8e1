#!/usr/bin/env bash
# Bug: A rank returns 1 with a buffer-only send unreceived. Its peer first waits in a wildcard receive, so the job is never stopped.
# Found by: the developer, while fixing rank-that-returns-early-hangs-the-job-behind-a-buffered-send.
# Promise: docs/contract.md 4: nothing hangs.
# Cause: The leave waits for the receive, and no leave fails a wildcard.
#   With CONTROL=1 the leaver has sent nothing.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
said=$(timeout -k 3 30 "$orrery" run --machines 2 -- "$work/ranks" wildcard 2>&1 < /dev/null)
[[ $said == *returning* ]] || cannot "$said"
[[ $said != *"still waiting"* ]] || broken "both ranks were still waiting after 8 s"
held "the job ended"
