#!/bin/bash
# Bug: A thread that waits by probing in a loop never gives up its core, so each message to or from a thread that shares it waits for a time slice.
# Promise: docs/api.md: a waiting thread yields its core.
# Cause: The rank's own matcher answers a probe at once, so the call never reached the code that waits. With CONTROL=1 the loop tests a receive.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
output=$(timeout 100 "$orrery" run --bind none -- "$work/case" ${CONTROL:+control} 2>&1 < /dev/null)
read -r _ yields < <(grep '^yields' <<< "$output") || cannot "the job failed: $output"
[ "$yields" -ge 1000 ] || broken "it yielded $yields times in two million probes"
held "it yielded $yields times in two million probes"
