# The first run of a rank was told that it had restarted

**How it showed.** An agent was killed and replaced before its ranks had joined. `Job::restarted()` was then true in them, so a program would have looked for a checkpoint that was never written.

**Found by.** A tester of the operator's tools.

**Cause.** Any agent but a machine's first told every rank that it had restarted.

**Fix.** A new agent says so only if the ledger shows that the slot has been used, or if its machine has rejoined. The launcher also marks a rank that it starts again, as no agent may have heard of a process that failed before it joined. The world's collectives still fail from the start in such a rank, as they do in one that outlives its agent. Its peers may have lost it with that agent, and it would wait for them for ever.

**Cost.** One more variable in a rank's environment.

**Test.** `tests/cases/first-run-of-a-rank-is-told-it-has-restarted`.
