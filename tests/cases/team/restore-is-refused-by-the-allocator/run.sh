#!/usr/bin/env bash
# Bug: A team of four has the default budget, which ORRERY_ALLOCATOR_BYTES bounds, and uses 73% of it. One rank is killed, and the team shrinks to three,
#   whose saves would take 97%. The restore, or the saves after it, are refused memory until the team ends with `no_progress`, and its checkpoint is gone.
#   It also befalls a team that keeps its size and whose spares step in, with a constant state at 98% of the budget.
# Found by: the independent test of the operator's side, by a model.
# Kind: lost data
# Takes: one fault, and a default budget that the allocator bounds: by that setting, by `ulimit -v`, or with over 102 GB of memory for each rank
# Promise: docs/recovery.md: "A restore is never refused, so after a shrink it may pass the budget for a while." docs/contract.md: a confirmed checkpoint is
#   never lost while at most `copies - 1` machines fail, and "A full budget for checkpoints gives a clear error, and loses nothing." (T3, T5, T24)
# Cause: ShardStore::room_in in src/team/shard_store.hpp gives the budget all of the arena, as each shard takes 5/4 of its length. So nothing is left for
#   passing the budget, and the store doesn't free its dropped shards when `make` fails. ViewEndpoint::advance then revokes each view.
#   With CONTROL=1 the budget is the same, and the allocator has its default size.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
budget=0 allocator=32M
[ -z "${CONTROL:-}" ] || budget=$((32 * 1048576 / 5 * 4)) allocator=64G
ORRERY_ALLOCATOR_BYTES=$allocator timeout -k 2 40 "$orrery" run --on-failure recover --restarts-per-minute 0 --machines 4 -- "$work/ranks" $budget \
  > "$work/job" 2>&1 < /dev/null
status=$?
cat "$work/job"
grep -q '^step [34] is confirmed' "$work/job" || cannot "the job did not get going"
((status == 0)) || broken "one kill ended the team with the status $status, though its state fits the budget before and after the shrink"
held "the team finished"
