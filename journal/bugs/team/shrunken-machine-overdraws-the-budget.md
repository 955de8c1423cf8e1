# A team on just `copies` machines ends when one shrinks under a tight budget

**How it showed.** On exactly `copies` machines, each keeps a copy of every shard, however few processes it has left. If that overdraws their `checkpoint_bytes`, saves fail with `try_again`, and the team ends with `no_progress`.

**Found by.** The author of a related fix, a model.

**Cause.** The spread of the copies over machines wins over the load of a process, so the last process of a machine serves every slot.

**Fix.** None yet. It is the conflict that [balancing the copies](one-stopped-rank-overdraws-the-budget.md) has left.

**Tried.** A cramped machine that was smaller than all others gave its excess copies away, on the argument that it has no quorum by itself. The first checkpoint then broke the assertion that a confirmed one has its widest spread. The assertion is right: with two copies on one machine,
the loss of that machine and of one process elsewhere loses a shard while a quorum remains, which the contract forbids. So that was undone. What remains is to pass the budget, which is the user's word on what fits, or to leave that machine out and say that the team lacks copies.

**Test.** The case of this name, which is expected to fail.
