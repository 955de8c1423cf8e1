#!/usr/bin/env bash
# Bug: A team has the default budget, which ORRERY_ALLOCATOR_BYTES bounds. Its state grows from step to step, to 98% of that budget. With no fault, a save
#   within the budget finds no memory, at its owner or at a holder, five generations in a row, and the team ends with `no_progress`.
# Found by: the independent test of the operator's side, by a model.
# Kind: false error
# Takes: a default budget that the allocator bounds: by that setting, by `ulimit -v`, or with over 102 GB of memory for each rank
# Promise: docs/recovery.md: "checkpoints take `2 × copies` times the state", and only "A `save` that would overdraw a holder's budget fails with
#   `try_again` and the budget that it needs, and changes nothing". include/orrery/team.hpp: the default is "within its allocator's limit". (T23)
# Cause: ShardStore::room_in in src/team/shard_store.hpp assumes that shards fill the arena without a gap. One that has outgrown its memory leaves a hole
#   that no later shard fits, and `make` frees only one dropped shard before it gives up.
#   With CONTROL=1 the budget is the same, and the allocator has its default size.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
budget=0 allocator=32M
[ -z "${CONTROL:-}" ] || budget=$((32 * 1048576 / 5 * 4)) allocator=64G
ORRERY_ALLOCATOR_BYTES=$allocator timeout -k 2 40 "$orrery" run --on-failure recover --machines 3 -- "$work/ranks" $budget > "$work/job" 2>&1 < /dev/null
status=$?
cat "$work/job"
! grep -q 'needs a checkpoint_bytes' "$work/job" || held "the budget refused a save, and said what it needs"
((status == 0)) || broken "the team ended with the status $status, with no fault and no save beyond its budget"
held "the team finished"
