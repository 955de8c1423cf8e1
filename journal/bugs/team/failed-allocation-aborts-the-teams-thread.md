# A failed allocation aborted the team's thread

**How it showed.** A program's `operator new` failed now and then on the team's thread, and the first failure aborted the process.

**Found by.** The author of [a related fix](empty-heap-aborts-the-teams-thread.md), a model.

**Cause.** No step of the protocol had a handler, and several could not have been left half done. By reading, a revocation needed memory too, also in `~Generation`.

**Fix.** A step that runs out of memory ends what may depend on it: the generation, and any ballot that the process leads. Messages may be lost, as the protocol allows. What must never be half done now needs no memory: leaving a view, dropping a shard, and the change of view up to the reset of the acceptor and the checkpoints.

**What was seen.** With one failure in 68 to 316 allocations at all six ranks for 3 s, 32 of 32 jobs finished with the right checkpoints. With one in 30 the team gave up, in three runs of three. With one in 90 that never stopped at one rank, most jobs stood still, as that rank seldom got through opening an endpoint.

**Cost.** Such a revocation counts towards `no_progress`. A shard whose arrival fails in this way may keep its memory until the team ends.

**Test.** The case of this name.
