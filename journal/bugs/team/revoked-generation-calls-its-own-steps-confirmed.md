# A revoked generation called its own steps confirmed

**How it showed.** Rank 0 is stopped for about 6 s. A spare takes its place, and generation 2 starts from step 40. The woken process computes on in generation 1, and its `confirmed()` there jumps to 80, a step of generation 2. So it publishes its own steps from 41 on, which nobody has saved and the team has discarded. Unless the program is deterministic, both sides have now published different results for the same steps.

**Found by.** The independent test of teams, by a model.

**Cause.** `confirmed()` asked the member, whose thread follows the team into later views while the application is still in its own.

**Why the checks missed it.** The simulation has no driver. The tests' programs exchange messages in each step, so they leave a revoked generation before they ask.

**Fix.** Each generation has its own confirmed step, which only a checkpoint that it has saved itself can raise. The other calls were checked for the same mistake. `finish` had it. `save` gave `try_again` in a revoked generation if its state was too long, and now gives `group_broken`. `finish` emptied `shards()`, and no longer does. An `agree` that runs out of memory now revokes like any other that fails, which has no test.

**Cost.** None. The call no longer takes a lock.

**Test.** The case of this name, and `Recovery.AStaleGenerationAnswersOnlyForItself`, which is in C.
