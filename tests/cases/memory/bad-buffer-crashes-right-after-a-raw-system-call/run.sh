#!/usr/bin/env bash
# Bug: A program blocks SIGSEGV by a raw system call, and at once sends from a page that has gone bad. The kernel kills it.
# Found by: the author of the wrappers in src/rank/memory/signal_calls.cpp, a model.
# Promise: docs/api.md: "A bad buffer gives `bad_buffer`". (A20)
# Cause: A change that bypasses the C library is noticed only at the next tick. With CONTROL=1 the second send comes 20 ms later.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
timeout -k 3 20 "$orrery" run -- "$work/ranks" < /dev/null
status=$?
((status != 128 + 11)) || broken "the rank died of the library's fault"
((status == 0)) || cannot "the job ended with $status"
held "each bad send was refused"
