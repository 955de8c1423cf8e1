#!/bin/bash
# Bug: A rank computes while its reduction advances. A message of 8 B for a posted receive waits until the reduction's operator has returned.
# Promise: docs/contract.md 5: "a posted transfer finishes within twice its wire time plus 50 ms, even if the peer is busy computing".
# Cause: The one progress thread both matches messages and takes the steps of collectives. With CONTROL=1 the operator is quick.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
output=$(timeout 60 "$orrery" run --machines 2 -- "$work/case" ${CONTROL:+control} 2>&1 < /dev/null)
read -r _ took < <(grep '^took' <<< "$output") || cannot "the job failed: $output"
[ "$took" -lt 1000 ] || broken "the message took $took ms"
held "the message took $took ms"
