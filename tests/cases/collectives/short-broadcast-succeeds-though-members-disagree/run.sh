#!/bin/bash
# Bug: If members disagree on the root or the length of a broadcast of up to 64 KB, some of them succeed, with the bytes of the root that they named.
#   They learn of the mistake only in a later collective.
# Found by: a review of the documented limits, by a model.
# Promise: docs/collectives.md: members that differ in the root or the length all fail. It admits this exception.
# Cause: Nobody waits for the members to which it sends a short broadcast.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
missed=
for mistake in root length; do
  timeout -k 2 30 "$orrery" run --machines 4 -- "$work/ranks" $mistake > "$work/job" 2>&1 < /dev/null
  cat "$work/job"
  grep -q ^wrong "$work/job" && missed+=" $mistake" && continue
  (($(grep -c ^through "$work/job") == 4)) || broken "a member hung or crashed"
done
[ -z "$missed" ] || broken "members succeeded that disagreed on:$missed"
held "no member succeeded in spite of a disagreement"
