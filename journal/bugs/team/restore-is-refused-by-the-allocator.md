# The allocator refused a restore, and the team lost its checkpoint

**How it showed.** A team of four used 73% of a default budget that `ORRERY_ALLOCATOR_BYTES` bounded. After one kill it shrank to three, whose saves fit too. But the restore found no memory, five generations in a row, and the team ended with `no_progress`.

**Found by.** The independent test of the operator's side, by a model.

**Cause.** A restore may pass the budget for a while, and shards could only take the allocator's memory. That default gives the budget all of it.

**Fix.** When the allocator has no room, the store frees the shards that it has dropped, and then takes ordinary memory. So only the budget refuses a save. A smaller default was argued against: it would refuse saves that work today, and no share is safe from holes.

**Cost.** A shard in ordinary memory moves with a further copy.

**Test.** The case of this name.
