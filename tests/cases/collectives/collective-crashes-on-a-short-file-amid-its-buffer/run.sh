#!/bin/bash
# Bug: A rank dies of SIGBUS if a collective's buffer covers pages past the end of a mapped file, and then goes on into another mapping. It should get
#   `bad_buffer`.
# Found by: the author of a related fix, a model.
# Promise: docs/api.md, Memory: "A bad buffer gives `bad_buffer`".
# Cause: The check of a long buffer asks for the rights of its mappings, and reads only its last byte. A collective then copies and reduces without
#   the fault guard.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
wanted=bad_buffer
[ -z "${CONTROL:-}" ] || wanted=success
timeout -k 2 30 "$orrery" run --ranks-per-machine 2 -- "$work/ranks" > "$work/job" 2>&1 < /dev/null
cat "$work/job"
! grep -q SIGBUS "$work/job" || broken "the rank died of SIGBUS"
grep -q "^outcome $wanted" "$work/job" || broken "the allreduce did not end with $wanted"
held "the allreduce ended with $wanted"
