#!/bin/bash
# Bug: A program is started with its standard error (or output) closed, as by `./app 2>&-`, and logs as usual. Receives then succeed with the
#   log's text in place of the bytes sent, and the job ends with 0.
# Promise: docs/contract.md 1 (B9): "A receive reported complete holds exactly the bytes sent".
# Cause: The arena's memfd is the first descriptor that the library keeps (src/base/descriptor.cpp:79, from src/rank/memory/arena.cpp), so it gets
#   the number 2. The program's writes go to the start of the arena, where the session's bounce buffers for small sends lie
#   (memory_for_bouncing in src/rank/session/session.cpp). No descriptor of the library is moved above 2.
# Fix: Move every descriptor that the library makes or receives to 3 or above. Sockets, pipes and /proc/self/mem can land there too.
. "$(dirname "$0")/../../lib.sh"
native halos.cpp
stderr='2>&-'; [ "${CONTROL:-}" ] && stderr='2> /dev/null'
timeout -k 5 25 "$orrery" run --machines 2 --ranks-per-machine 1 -- sh -c "exec $work/halos $stderr" < /dev/null 2>&1 | tee "$work/out"
wrong=$(sed -n 's/ wrong halos//p' "$work/out")
[ "$wrong" ] || cannot "the job did not finish"
((wrong == 0)) || broken "$wrong of 60000 receives succeeded with bytes that were never sent"
held "all 60000 halos were right"
