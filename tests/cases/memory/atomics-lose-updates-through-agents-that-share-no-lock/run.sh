#!/bin/bash
# Bug: Atomics on one word of a `MAP_SHARED` mapping lose updates if they come through two agents that belong to different users, or that see
#   different `/dev/shm`. Each of them succeeds.
# Found by: the author of a related fix, a model.
# Promise: docs/contract.md 3: "Atomics are atomic among Orrery's atomics, local or remote".
# Cause: An atomic is a read and then a write, under a lock on a file of the user's in `/dev/shm`. These agents each have a file of their own.
. "$(dirname "$0")/../../lib.sh"
native adder.cpp
unshare --mount mount -t tmpfs none /dev/shm || lacks "mount namespaces"
needs_another_user
chmod -R a+rX "$work"
adder=(timeout -k 2 20 "$work/adder" "$work/words")
lost=
# add_beside WHAT WRAPPER...: two processes add to one word, the second behind the wrapper.
add_beside() {
  local wrapper=("${@:2}") counted made
  [ -z "${CONTROL:-}" ] || wrapper=()
  head -c 24 /dev/zero > "$work/words"
  chmod a+rw "$work/words"
  "${adder[@]}" < /dev/null &
  "${wrapper[@]}" "${adder[@]}" < /dev/null && wait $! || broken "a process failed beside another $1"
  read -r counted made < <(od -An -tu8 -N16 "$work/words")
  echo "another $1: $made additions of 1 succeeded, and the counter is $counted"
  ((counted == made)) || lost+=" $1"
}
add_beside /dev/shm unshare --mount sh -c 'mount -t tmpfs none /dev/shm && exec "$@"' sh
add_beside user setpriv --reuid 65534 --regid 65534 --clear-groups
[ -z "$lost" ] || broken "updates were lost beside another:$lost"
held "the counter was right"
