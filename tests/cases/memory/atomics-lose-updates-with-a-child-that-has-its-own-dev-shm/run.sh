#!/bin/bash
# Bug: A parent and its forked child each open an endpoint, and add to one word of the Allocation that they share. The child has a /dev/shm of its own by then. Every addition succeeds, and some are lost.
# Found by: the author of the fix for a child that has its parent's, a model.
# Promise: docs/contract.md 3: "Atomics are atomic among Orrery's atomics, local or remote". (C16, A45)
# Cause: An Allocation's words were locked only in a file of the user's in /dev/shm. With CONTROL=1 the word is in a MAP_SHARED mapping.
. "$(dirname "$0")/../../lib.sh"
native ../atomics-on-an-allocation-shared-with-a-child-lose-updates/case.cpp
unshare --mount mount -t tmpfs none /dev/shm || lacks "mount namespaces"
gcc -O1 -shared -fPIC "$here/../many-mappings-slow-each-block-before-linux-6-11/no_query.c" -o "$work/no_query.so" || cannot "no_query.c does not compile"
add_with() {
  read -r adds word < <(env -u ORRERY_SECRET "$@" timeout 40 "$work/case" ${CONTROL:+control} < /dev/null) || cannot "the program failed with $*"
  [ "$adds" = "$word" ] || broken "$adds additions have succeeded, and the word is $word, with $*"
}
for _ in 1 2 3 4 5; do add_with OWN_DEV_SHM=1; done
# This stands in for a kernel before Linux 6.11.
add_with OWN_DEV_SHM=1 LD_PRELOAD="$work/no_query.so"
needs_another_user
add_with OTHER_USER=1
held "every addition is in the word"
