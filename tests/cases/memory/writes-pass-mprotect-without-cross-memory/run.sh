#!/bin/bash
# Bug: With ORRERY_CROSS_MEMORY=off, a rank protects a page while a peer keeps writing to it. The page changes after one `mprotect` in seven.
# Found by: the developer, while fixing write-reaches-a-process-with-a-reused-id.
# Promise: As in write-lands-after-mprotect, which shows the far rarer rest of this bug.
# Cause: /proc/PID/mem ignores the pages' rights, and its write waits for the very `mprotect` that makes the agent's look at them stale.
. "$(dirname "$0")/../../lib.sh"
native ../write-lands-after-mprotect/case.cpp
said=$(ORRERY_CROSS_MEMORY=off timeout 30 "$orrery" run --ranks-per-machine 2 -- "$work/case" ordinary < /dev/null) || cannot "the job failed"
read -r changes _ _ spells _ <<< "$said"
((changes * 200 < spells)) || broken "$said"
held "$said"
