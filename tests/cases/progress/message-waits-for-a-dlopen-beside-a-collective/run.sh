#!/bin/bash
# Bug: A rank leaves its first collective with an operator of its own alone, and loads a library, which takes 3 s on a slow file system. Until that ends,
#   the rank matches no message and the collective stands still: a synchronous send to a posted receive takes 2.6 s.
# Found by: the independent test of recent fixes, by a model.
# Takes: plain use
# Promise: contract.md 5: "a posted transfer finishes within twice its wire time plus 50 ms, even if the peer is busy computing". (B13, C33)
# Cause: Since the fix of slow-operator-delays-its-ranks-messages, the progress thread itself starts the step thread, in StepThread::try_to_take. `pthread_create` takes the loader's lock on
#   thread-local storage, which `dlopen` holds while it opens, maps and relocates.
# Control: With CONTROL=1 the operator is a built-in one, which needs no step thread.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp -ldl
gcc -shared -x c /dev/null -o "$work/plugin.so" || cannot "the plugin does not compile"
timeout 30 "$orrery" run --machines 2 -- "$work/ranks" "$work/plugin.so" "${CONTROL:-}" > "$work/log" 2>&1 < /dev/null
cat "$work/log"
! grep -q '^no lease' "$work/log" || lacks "leases on files"
time=$(awk '$1 == "result" { print $2 }' "$work/log")
[ -n "$time" ] || cannot "the job gave no result"
((time < 1000)) || broken "a message to a posted receive took $time ms while its receiver loaded a library"
held "a message to a posted receive took $time ms while its receiver loaded a library"
