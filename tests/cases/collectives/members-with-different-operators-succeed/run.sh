#!/bin/bash
# Bug: If members give a reduction different functions of their own, and those have the same width and both commute or both don't, no member gets an
#   error. The result has no meaning, and may differ among them.
# Found by: a review of the documented limits, by a model.
# Promise: docs/collectives.md: members that differ in the reduction all fail. It admits this exception.
# Cause: Nothing tells whether two functions in different processes do the same.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
timeout -k 2 30 "$orrery" run --machines 2 -- "$work/ranks" > "$work/job" 2>&1 < /dev/null
cat "$work/job"
! grep -q ^wrong "$work/job" || broken "an allreduce succeeded in which one member adds and the other multiplies"
(($(grep -c ^through "$work/job") == 2)) || broken "a member hung or crashed"
held "no member succeeded in spite of a disagreement"
