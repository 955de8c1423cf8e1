# The control thread was left to free a dead rank's heap

**How it showed.** A rank of 2 GB crashed while small writes were going to it, and 8 bytes between two bystanders took 350 ms.

**Found by.** The audit of 99c9612.

**Cause.** `process_vm_writev` holds a reference to the rank's address space. If the rank ends during the call, the caller drops the last one, and tears it all down before it returns.

**Fix.** [A porter](slow-page-of-one-rank-kills-the-agent.md) makes the call, and is left behind as soon as the rank's death mark is seen. In eight crashes, the bystanders' worst round trip took 21 ms.

**Cost.** None beyond that fix's. The porter shares the control thread's core until it has finished.

**Test.** `tests/cases/agent-frees-a-dead-ranks-heap`, and `HeldUp.ItsDeathIsNotHeldUp`.
