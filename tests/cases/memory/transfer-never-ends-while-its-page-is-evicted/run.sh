#!/bin/bash
# Bug: A page is slow to come in, and is evicted again before the agent tries once more. An atomic on it, or a small message from it, never ends.
# Promise: docs/api.md: "Any memory works for everything."
# Cause: What a slow read had brought was thrown away, and read again.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
output=$(timeout 25 "$orrery" run --machines 2 -- "$work/case" 2>&1 < /dev/null) && held "the atomic and the message ended"
stuck=$(grep '^stuck' <<< "$output") || cannot "the job failed: $output"
broken "${stuck#*: } had not ended after 8 s"
