# A live rank was declared dead when its main thread had ended

**How it showed.** A program's main thread called `pthread_exit`, and its other threads went on. At their next transfer of ordinary memory the rank got `agent_lost`,
and its peers `peer_died`.

**Found by.** The audit of 99c9612.

**Cause.** `process_vm_readv` names a process by its main thread's id, and answers `ESRCH` once that thread has ended. The guard page failed in the same way, which
counted as a death. The descriptor for `/proc/self/mem` would still have worked, but had been closed.

**Fix.** The agent keeps that descriptor and the one for the map. After `ESRCH` or `EPERM` it makes the copy through them, and all later ones too. They
can lead to no other process, and fail once the rank has really died.

**Cost.** The agent holds two more descriptors for each rank.

**Test.** `tests/cases/live-rank-dies-when-its-main-thread-exits`.
