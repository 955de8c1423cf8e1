#!/bin/bash
# Bug: Under any `ulimit -f` below 64 GB, every program that joins a job is killed by SIGXFSZ, the README's first one too. It writes no file.
#   `orrery doctor` knows of the limit, but no document does.
# Promise: docs/api.md, "`system`: The operating system refused something... The message says what." docs/from-mpi.md, "Errors are
#   returned, and nothing aborts."
# Cause: The allocator's arena is a memory file that is given 64 GB by ftruncate (src/base/descriptor.cpp:64), which raises SIGXFSZ. So the
#   loop that would settle for less (src/rank/memory/arena.cpp:36) never gets its turn.
# Fix: Keep the arena within RLIMIT_FSIZE, and return `system` if even the channel doesn't fit. The first half was tried, and the case then
#   passes. The control ignores the signal, and works. The channel fits here, so the program must work.
. "$(dirname "$0")/../../lib.sh"
native limited.c
job() { ulimit -f $((16 << 20)) && timeout 30 "$orrery" run --machines 1 --ranks-per-machine 2 -- "$work/limited" 2>&1; }
[ "$(trap '' XFSZ; job | grep -c heard)" = 2 ] || cannot "the control failed"
(job) | tee "$work/out"
grep -q SIGXFSZ "$work/out" && broken "with files limited to 16 GB, joining killed the rank"
[ "$(grep -c heard "$work/out")" = 2 ] || broken "with files limited to 16 GB, the ranks did not hear each other"
held "both ranks heard each other"
