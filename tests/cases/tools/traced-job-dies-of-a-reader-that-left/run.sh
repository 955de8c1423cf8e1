#!/usr/bin/env bash
# Bug: In `orrery run --trace FILE ... 2>&1 | head -n 1`, the rank ends with 0. The launcher dies of SIGPIPE, with the status 141, and leaves FILE.parts behind.
# Promise: docs/running.md: the status is 0 if "every rank's last run ended with 0", and "no process or file is left". (R4, R5)
# Cause: run_traced reports the merge from the outermost process, which doesn't ignore SIGPIPE, before it removes the folder. With CONTROL=1 there is no trace.
. "$(dirname "$0")/../../lib.sh"
trace="--trace $work/step.json"; [ -z "${CONTROL:-}" ] || trace=
env --default-signal=PIPE "$orrery" run --pmix off $trace -- sh -c 'echo result; sleep 0.3' 2>&1 < /dev/null | head -n 1 > /dev/null
status=${PIPESTATUS[0]}
left=$(ls -d "$work"/*.parts 2> /dev/null | wc -l)
((status == 0 && left == 0)) || broken "the status was $status, and $left folder of parts was left"
held "the status was 0, and nothing was left"
