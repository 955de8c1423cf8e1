# A growing state ended a team within its budget

**How it showed.** With no fault, a state grew to 98% of a default budget that `ORRERY_ALLOCATOR_BYTES` bounded. Saves found no memory, and the team ended with `no_progress`.

**Found by.** The independent test of the operator's side, by a model.

**Cause.** Each shard that had outgrown its memory left a hole which no later one fitted.

**Fix.** That of [the refused restore](restore-is-refused-by-the-allocator.md).

**Cost.** The same.

**Test.** The case of this name.
