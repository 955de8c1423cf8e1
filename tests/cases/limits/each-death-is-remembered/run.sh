#!/usr/bin/env bash
# Bug: An endpoint that stays serves one short-lived process after another, each of which ends without leaving. It remembers every one of those deaths.
# Found by: the audit of the known limits, by a model.
# Kind: other
# Takes: many faults, in a long job
# Promise: README: "Memory is bounded". docs/memory.md admits this exception.
# Cause: An agent has an endpoint forget only acquaintances that have left. With CONTROL=1 the processes leave.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
read -r heap < <(timeout 150 "$orrery" run -- "$work/ranks" 2> "$work/errors" < /dev/null)
[ "${heap:-}" ] || cannot "the job did not finish: $(tail -n 1 "$work/errors")"
((heap < 100)) || broken "a rank's heap grew by $heap KB in 1,500 steps"
held "a rank's heap grew by $heap KB in 1,500 steps"
