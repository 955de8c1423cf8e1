#!/bin/bash
# Bug: Amid overlapping stops and cuts, a receive fails with `message_withdrawn` just as its sender is reported stopped and back. This case runs on the simulation.
# Found by: the simulation.
# Promise: docs/api.md: an error names its cause.
# Cause: It has not been traced.
. "$(dirname "$0")/../../lib.sh"
"$build/tests/simulate" --seed 31085894 --pairs --direct --stops > "$work/log" && held "every error had its reason"
! grep -q 'failed only by open bugs' "$work/log" || held "every error had its reason"
violation=$(grep -m1 'message_withdrawn for no reason' "$work/log") || cannot "the seed has failed for another reason"
broken "$violation"
