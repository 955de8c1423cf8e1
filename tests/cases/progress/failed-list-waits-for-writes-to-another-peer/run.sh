#!/bin/bash
# Bug: A write_many goes to two machines. One freezes, and 2.6 s later the other. A single write to the first fails after about 3 s, but the list gives that same error only after about 6 s.
# Found by: the independent test of the core, by a model.
# Promise: docs/contract.md 4: an error within 5 s, and "nothing else restarts or extends the clock". docs/strided.md: a list's "first failure ends it". docs/limits.md admits this only for collectives. (B12, C27, L13)
# Cause: AccessList::advance finishes only when all its children have ended, and a write that has been posted can't be abandoned. So the failed list waits until the second machine is given up too.
# Control: CONTROL=1 freezes only the first machine.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
mode=both
[ -z "${CONTROL:-}" ] || mode=control
timeout 70 "$orrery" run --pmix off --machines 3 --network ethernet-1 --on-failure continue -- "$work/case" $mode > "$work/log" 2>&1 < /dev/null
cat "$work/log"
took=$(awk '$1 == "list" && /failed/ { print $2 }' "$work/log")
[ -n "$took" ] || cannot "the list gave no error"
((took <= 5000)) || broken "the list failed $took ms after its peer's machine froze"
held "the list failed after $took ms"
