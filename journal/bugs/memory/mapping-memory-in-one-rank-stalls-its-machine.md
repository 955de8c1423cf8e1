# A rank that mapped memory stalled its machine

**How it showed.** A rank that was receiving halos mapped 3 GB with `MAP_POPULATE`, while a second thread allocated. 8 bytes between two bystanders took over a second. With 11 GB the agent was killed.

**Found by.** The audit of 99c9612.

**Cause.** `process_vm_writev` waits for the lock on the rank's address space, and the control thread made that call to place payloads.

**Fix.** That of [the slow page](slow-page-of-one-rank-kills-the-agent.md). The rank's reports wait until the payloads have been placed, and everybody else goes on. The bystanders' worst round trip took 8 ms.
The probes of the guard page, at attaching and after a failed copy, go through a porter too.

**Cost.** None beyond that fix's.

**Test.** `tests/cases/mapping-memory-in-one-rank-stalls-its-machine`.
