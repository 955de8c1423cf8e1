#!/bin/bash
# Bug: In a group of 132 on 66 machines, one member drops a gather. A second that enters it gets no error until the others have made the group.
# Found by: the author of a related fix, a model.
# Promise: docs/collectives.md, "After a loss": a collective that has failed at any member fails at the others within 5 s.
# Cause: Above 128 members a farewell goes to a few neighbours, and only those that have the group know whom to pass it on to. With CONTROL=1 all make it after the drop.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
timeout 90 "$orrery" run --pmix off --machines 66 --ranks-per-machine 2 -- "$work/case" > "$work/log" 2>&1 < /dev/null || cannot "the job failed: $(tail -n 1 "$work/log")"
late=$(grep -c '^outcome timed_out' "$work/log")
((late == 0)) || broken "$late of 9 members had no error after 6 s"
held "every member had its outcome in time"
