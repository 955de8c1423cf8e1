# A team on just `copies` machines ends when one shrinks under a tight budget

**How it showed.** On exactly `copies` machines, each keeps a copy of every shard, however few processes it has left. If that overdraws their `checkpoint_bytes`, saves fail with `try_again`, and the team ends with `no_progress`.

**Found by.** The author of a related fix, a model.

**Cause.** The spread of the copies over machines wins over the load of a process, so the last process of a machine serves every slot.

**Fix.** None yet. It is the conflict that [balancing the copies](one-stopped-rank-overdraws-the-budget.md) has left.

**Tried.** A cramped machine that was smaller than all others gave its excess copies away, on the argument that it has no quorum by itself. The first checkpoint then broke the assertion that a confirmed one has its widest spread. The assertion is right: with two copies on one machine,
the loss of that machine and of one process elsewhere loses a shard while a quorum remains, which the contract forbids. So that was undone. What remains is to pass the budget, which is the user's word on what fits, or to leave that machine out and say that the team lacks copies.

**Why no placement can mend it.** A confirmed checkpoint must outlive failures on any `copies - 1` machines, and a failure may take just the processes that hold a shard. So once a team has more than `2 × copies` members, which leaves a quorum after that, each of `copies` machines must keep every shard. It must keep the old one until the new one is confirmed. A machine's last process therefore needs twice the whole state, and `checkpoint_bytes` is the most that it may keep.
If that is less, one of the two promises breaks, or saves are refused, as they are now and as the contract has it. The case has five members, for which this proof does not hold, but a rule for teams that small would mend nothing else.

A default budget is a share of the machine's memory, so a survivor could take over the shares of its machine's lost ranks. That needs a further field in promises and views, and was not built.

**Test.** The case of this name, which is expected to fail.
