# A small spare ended a team that had another

**How it showed.** A team has three working machines and two spares, of which the first has too little memory for the checkpoints. One rank is killed. The small spare gets its slot, can't allocate the copies, and revokes the generation. It is given the same work again and again, although the other spare and the restarted rank stand idle. The team ends with `no_progress`, and its confirmed checkpoint is gone. No `save` has failed with `try_again`.

**Found by.** The independent test of saving and restoring, by a model.

**Cause.** No promise said how much room its process had, or that it had run out. So the planner gave the same process the same work in each view. A save was checked against its owner's budget and not its holders', and the default budget ignored the allocator's limit and the control group's.

**Why the checks missed it.** All processes of a test had the same memory, and the simulation's shards have no size.

**Fix.** A view lists each member's budget, and a save must fit those of all its holders. A member that fails to allocate a shard, or whose budget refuses one that another's would take, is marked as cramped for as long as it lives. It gets work only if the slots or the spread would be fewer without it. Judging by budgets in advance was the other option, but shards may differ in size, so that would idle small machines that are large enough.

**Cost.** Eight bytes for each rank in a view. Under a control group's limit the default budget is smaller, so a program that needs more must set `checkpoint_bytes`.

**Test.** The case of this name, `Recovery.ASaveMustFitTheBudgetsOfItsHolders`, `Recovery.AHolderWithASmallBudgetGivesWayToASpare`, and `DefaultBudget`, which reads made-up files and no real control group.
