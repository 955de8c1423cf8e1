#!/bin/bash
# Bug: An atomic is stuck in a slow page of a shared mapping. One on another rank's shared mapping waits for it, if its word has the same place in its page.
# Promise: docs/contract.md 5: "Between live, connected peers, a posted transfer finishes within twice its wire time plus 50 ms".
# Cause: The two words may be the same memory, for all that the agent knows. With CONTROL=1 the second is private.
. "$(dirname "$0")/../../lib.sh"
native ../atomic-on-an-allocation-waits-for-a-stuck-one/case.cpp
[ -n "${CONTROL:-}" ] && kind=private || kind=shared
output=$(timeout 25 "$orrery" run --machines 2 --ranks-per-machine 2 -- "$work/case" shared $kind 2>&1 < /dev/null)
read -r _ took < <(grep '^took' <<< "$output") || cannot "the job failed: $output"
[ "$took" -lt 1000 ] || broken "the bystander's atomic took $took ms"
held "the bystander's atomic took $took ms"
