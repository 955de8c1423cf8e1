# Small spare ends a team that has another

**How it showed.** A team has three working machines and two spares, of which the first has too little memory for the checkpoints. One rank is killed. The small spare gets its slot, can't allocate the copies, and revokes the generation. It is given the same work again and again, although the other spare and the restarted rank stand idle. The team ends with `no_progress`, and its confirmed checkpoint is gone. No `save` has failed with `try_again`.

**Found by.** The independent test of saving and restoring, by a model.

**Likely cause.** src/team/job_host.cpp: `advance_transfers` answers a failed `ShardStore::make` with a plain `revoke`. No promise tells of it, so the planner keeps that process in its slot, and counts the views as futile. src/team/driver.cpp: `check_budget` goes by the owner's budget and not the holder's. src/team/team.cpp: the default budget ignores the size of the arena, which `ulimit -v` and ORRERY_ALLOCATOR_BYTES limit.

**Fix.** None has been tried. The finder's idea: Put each process's true room into its promise. Give duties only to those that have room for them, and check a save against its holders' room.

**Test.** The case of this name, which is marked as open.
