#!/usr/bin/env bash
# Bug: A team has three working machines and two spares, of which the first has too little memory for the checkpoints. One rank is killed. The small spare
#   gets its slot, can't allocate the copies, and revokes the generation. It is given the same work again and again, although the other spare and the
#   restarted rank stand idle. The team ends with `no_progress`, and its confirmed checkpoint is gone. No `save` has failed with `try_again`.
# Found by: the independent test of saving and restoring, by a model.
# Kind: lost data
# Takes: one ordinary fault, on machines of unequal memory
# Promise: docs/contract.md: "A confirmed checkpoint is never lost while at most `copies - 1` machines ... fail between two confirmations and a quorum
#   remains", and "A full budget for checkpoints gives a clear error, and loses nothing". docs/recovery.md: spares "fill the gaps". (T3, T5, T7, T23)
# Cause: src/team/job_host.cpp: `advance_transfers` answers a failed `ShardStore::make` with a plain `revoke`. No promise tells of it, so the planner keeps
#   that process in its slot, and counts the views as futile. src/team/driver.cpp: `check_budget` goes by the owner's budget and not the holder's.
#   src/team/team.cpp: the default budget ignores the size of the arena, which `ulimit -v` and ORRERY_ALLOCATOR_BYTES limit.
# Fix: Put each process's true room into its promise. Give duties only to those that have room for them, and check a save against its holders' room.
# Seen: 5 of 5 runs, and the control in 0 of 5.
#   With CONTROL=1 it is the second spare that is small.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
small=3
[ -z "${CONTROL:-}" ] || small=4
timeout 60 "$orrery" run -v --on-failure recover --machines 5 --spare-machines 2 --pmix off -- sh -c \
  '[ "$ORRERY_RESTARTED" = 0 ] || sleep 0.5; [ "$ORRERY_MACHINE" != "$1" ] || export ORRERY_ALLOCATOR_BYTES=100M; exec "$0"' "$work/ranks" $small > "$work/log" 2>&1 &
job=$!
for _ in {1..1000}; do grep -qs '^confirmed step 10$' "$work/log" && break; sleep 0.02; done
grep -q '^confirmed step 10$' "$work/log" || cannot "no checkpoint was confirmed"
kill -KILL "$(sed -n 's/^orrery: rank 1 is process //p' "$work/log")" || cannot "rank 1 was not there"
wait $job
status=$?
grep -v 'is process\|^confirmed' "$work/log"
((status == 0)) || broken "after one killed rank the job ended with $status, with a sound spare idle and a $(grep '^confirmed' "$work/log" | tail -1)"
held "the team finished"
