#!/usr/bin/env bash
# Bug: A rank is stopped by SIGSTOP after the launcher has started it and before it calls `Job::join`. Sends to it, receives from it and the
#   first barrier wait for as long as it is stopped, with no error and no event. Stopped just after the join, it is reported within 5 s.
# Promise: docs/contract.md, promise 4: "A rank that computes for minutes without a call is alive; a stopped one is not", and the 5 s hold for
#   "a peer never spoken to before". README.md: "An operation that involves a crashed, frozen or cut-off rank fails within 5 seconds".
# Cause: The agent feels only the pulse of attached ranks (src/agent/sessions.cpp:112). The launcher tells it of exits alone, as
#   src/launch/children.cpp:58 waits without WSTOPPED.
# Fix: Let the launcher tell the agent when a rank stops and continues, which it learns by waiting with WSTOPPED and WCONTINUED, and count
#   that as silence for a seat that has not attached. Not tried. With CONTROL=1 the rank stops after the join, and the case passes.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
timeout 40 "$orrery" run --machines 2 --grace 0 -- "$work/ranks" ${CONTROL:+after} > "$work/job" 2>&1
grep '^receive' "$work/job" || cannot "rank 0 did not finish"
grep -q 'STILL WAITS' "$work/job" && broken "a receive from the stopped rank still waited after 6 s"
held "the receive failed"
