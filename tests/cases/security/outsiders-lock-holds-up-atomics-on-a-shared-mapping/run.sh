#!/usr/bin/env bash
# Bug: A program without the job's secret, of any user, can take a lock that holds up the job's atomics on a `MAP_SHARED` mapping for as long as it likes.
# Found by: the author of the fix that has caused it, a model.
# Promise: docs/contract.md: only members of the job can affect it, and promise 5.
# Cause: Agents of different users keep each other off a shared word by a lock on the inode that all event counters of a host share.
#   The rank stands in for that program here. With CONTROL=1 it takes no lock.
. "$(dirname "$0")/../../lib.sh"
native rank.cpp
said=$(timeout 30 "$orrery" run -- "$work/rank" 2>&1 < /dev/null) || cannot "$said"
[ "$said" = added ] || broken "the atomic had not ended after 2 s"
held "the atomic ended"
