# A live rank was declared dead when it made itself undumpable

**How it showed.** An ordinary user's rank called `prctl(PR_SET_DUMPABLE, 0)` after it had joined. At its next large transfer it got `agent_lost`, and its peers `peer_died`.

**Found by.** The audit of 99c9612.

**Cause.** The kernel then refuses `process_vm_readv` with `EPERM`, for the guard page too, which counted as a death.

**Fix.** That of [the main thread's exit](live-rank-dies-when-its-main-thread-exits.md): the agent falls back on the descriptor for `/proc/self/mem`.

**Cost.** None beyond that fix's.

**Test.** `tests/cases/live-rank-dies-when-it-becomes-non-dumpable`.
