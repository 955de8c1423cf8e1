# A save that one rank was refused hung the others

**How it showed.** One rank's state outgrows the budget for two saves. It gets `try_again`, which is said to change nothing, and computes on. The other ranks hear nothing: their first save succeeds, and their second waits for ever for a confirmation that can't come. The whole job hangs, beyond any patience.

**Found by.** The independent test of teams, by a model.

**Cause.** A refusal was known only at its rank, and the others waited for a checkpoint that lacked its shard.

**Why the checks missed it.** In the test of the budget, every rank was refused, and returned at once.

**Fix.** A rank that goes on to a later step after any failed save sends `Skipped` along the participants' tree. Whoever holds a shard of that step revokes. If all ranks were refused, nobody does, and they carry on as before. Revoking at the refusal would have been simpler, but a program may try again with less. Dropping the checkpoint without a revocation would need transfers to be cancelled, and was not built.

**Cost.** A new message. A save that is refused now first waits for the checkpoint before it, as any other does. A program in which only some ranks are refused at the same step each time ends with `no_progress`.

**Test.** The case of this name.
