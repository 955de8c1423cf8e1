#!/bin/bash
# Bug: A rank computes in 2,500 threads on one core. Its keeper waits for that core for over 3.5 s, so the rank is declared stopped, and its
#   peers' operations fail with "its process has not run for a whole lease", though it has run all the time. With 1,000 threads it was not.
#   This is the smallest form of an overloaded host that loses live members.
# Promise: docs/contract.md 4: "A rank that computes for minutes without a call is alive; a stopped one is not". docs/limits.md admits that
#   "a hopelessly overloaded host loses live machines".
# Cause: The only sign of life is the keeper's pulse (src/agent/sessions.cpp:113), and the keeper competes with the rank's own threads. The
#   keeper judges its agent in the same way, and kills one that only waits for a core (src/rank/session/watchdog.cpp:67).
# Fix: When a pulse is overdue, read the process's CPU time, by `clock_getcpuclockid`, and take its growth for a sign of life. A stopped or
#   frozen process has none. Not tried. With CONTROL=1 there are 100 threads.
. "$(dirname "$0")/../../lib.sh"
native busy.cpp
STAGE=$work timeout 90 "$orrery" run --machines 2 -- "$work/busy" ${CONTROL:+control} > "$work/log" 2>&1 < /dev/null
cat "$work/log"
verdict=$(grep -m1 -E "^(held|broken|cannot): " "$work/log") || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
