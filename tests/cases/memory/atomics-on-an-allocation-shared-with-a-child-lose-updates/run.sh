#!/bin/bash
# Bug: A program with no launcher makes an Allocation and forks. Parent and child each open an endpoint, expose the same word of it, and add to that. Every addition succeeds, and several percent of them are lost.
# Found by: the independent test of the core, by a model.
# Promise: docs/contract.md 3: "Atomics are atomic among Orrery's atomics, local or remote". docs/api.md: an Allocation "is shared with a forked child". (C16, A45)
# Cause: The parent's agent took the word for private, and the child's for one of any shared mapping, so they had no lock in common.
# Control: With CONTROL=1 the word is in a MAP_SHARED mapping, still with two agents.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
gcc -O1 -shared -fPIC "$here/../many-mappings-slow-each-block-before-linux-6-11/no_query.c" -o "$work/no_query.so" || cannot "no_query.c does not compile"
# The second run stands in for a kernel before Linux 6.11.
for preload in "" "$work/no_query.so"; do
  read -r adds word < <(env -u ORRERY_SECRET LD_PRELOAD="$preload" timeout 40 "$work/case" ${CONTROL:+control} < /dev/null) || cannot "the program failed"
  [ "$adds" = "$word" ] || broken "$adds additions have succeeded, and the word is $word${preload:+, as before Linux 6.11}"
done
held "every addition is in the word"
