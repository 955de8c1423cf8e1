#!/bin/bash
# Bug: One thread drops announced receives that nothing will ever match, while another is in `take_finished`. The other thread gets
#   their cookies. A cookie is usually a pointer to whatever held the request, so the program then uses freed memory.
# Promise: orrery.hpp, `announce`: "Has `Endpoint::take_finished` return `cookie` once this finishes, unless dropped before."
# Cause: Session::drop (src/rank/session/session_commands.cpp:175) cancels and waits while the request is still announced. Its completion lists it
#   (src/rank/session/session_reports.cpp:126), and `detach` takes it off the list only afterwards.
# Fix: Clear `announced` under the lock before cancelling. That was tried, and the case then passes.
. "$(dirname "$0")/../../lib.sh"
native cookie.cpp
timeout 60 "$orrery" run --machines 1 --ranks-per-machine 1 -- "$work/cookie" 2>&1 | tee "$work/out"
grep -q "dropped requests" "$work/out" || cannot "the job failed"
grep -q "^0 of" "$work/out" || broken "$(cat "$work/out")"
held "$(cat "$work/out")"
