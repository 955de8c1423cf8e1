# A team on just `copies` machines ends when one shrinks under a tight budget

**How it showed.** On exactly `copies` machines, each keeps a copy of every shard, however few processes it has left. If that overdraws their `checkpoint_bytes`, saves fail with `try_again`, and the team ends with `no_progress`.

**Found by.** The author of a related fix, a model.

**Cause.** The spread of the copies over machines wins over the load of a process, so the last process of a machine serves every slot.

**Fix.** None yet. It is the conflict that [balancing the copies](one-stopped-rank-overdraws-the-budget.md) has left.

**Test.** The case of this name, which is expected to fail.
