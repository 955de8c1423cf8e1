#!/bin/bash
# Bug: `orrery run` gets SIGTSTP and, a moment later, SIGCONT. The whole job stays suspended until somebody sends another SIGCONT.
# Promise: docs/running.md: "Ctrl-Z suspends ranks and agents together, and a job on one host survives that for any time." (R3, R24)
# Cause: forward_signals_until_end in src/launch/run.cpp takes SIGTSTP, forwards it, and then raises SIGSTOP, which discards a SIGCONT that
#   has come in between. Here the SIGCONT comes at just that moment.
. "$(dirname "$0")/../../lib.sh"
gcc -shared -fPIC "$here/quick.c" -o "$work/quick.so" || cannot "quick.c does not compile"
await() { for _ in {1..600}; do [ -e "$1" ] && return; sleep 0.05; done; cannot "no $1"; }
CONTINUED=$work/continued LD_PRELOAD=$work/quick.so "$orrery" run -- sh -c "touch $work/ready; until [ -e $work/enough ]; do sleep 0.05; done" &
launcher=$!
await "$work/ready"
kill -TSTP $launcher
await "$work/continued"
touch "$work/enough"
timeout 30 tail -s 0.05 --pid=$launcher -f /dev/null || broken "the job stayed suspended after SIGCONT"
wait $launcher || broken "the job ended with $?"
held "the job ran on, and ended with 0"
