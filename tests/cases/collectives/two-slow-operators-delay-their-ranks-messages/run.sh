#!/bin/bash
# Bug: A rank computes while two reductions of different groups advance, both with slow operators. A message of 8 B for a posted receive waits until one has returned.
# Found by: the review of the changed documents, by a model.
# Promise: docs/contract.md 5: "a posted transfer finishes within twice its wire time plus 50 ms, even if the peer is busy computing".
# Cause: There is one step thread, and the progress thread takes a step that comes while that is busy. With CONTROL=1 there is one reduction.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
output=$(timeout 60 "$orrery" run --machines 2 -- "$work/case" ${CONTROL:+control} 2>&1 < /dev/null)
read -r _ took < <(grep '^took' <<< "$output") || cannot "the job failed: $output"
[ "$took" -lt 1000 ] || broken "the message took $took ms"
held "the message took $took ms"
