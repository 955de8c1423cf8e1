#!/usr/bin/env bash
# Bug: A thread that waits in `add` hangs for ever, if it takes the next steps of a list of accesses just after the agent has been replaced.
# Found by: a review of the code, by a model.
# Kind: hang
# Takes: one ordinary fault, and two threads that are kept from running meanwhile
# Promise: docs/contract.md 4: "It never hangs".
# Cause: The list's post told the new agent of the groups' members, and took the mutex for that, which `add` holds.
# With CONTROL=1 the agent is not killed.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
timeout -k 2 30 "$orrery" run --machines 2 --on-failure restart -- "$work/ranks" > "$work/job" 2>&1 < /dev/null
cat "$work/job"
grep -q ^adding "$work/job" || cannot "the job did not start"
grep -q ^through "$work/job" || broken "the add or the list hung"
held "the add and the list ended"
