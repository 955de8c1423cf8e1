# The control thread was left to free a dead rank's heap

**How it showed.** A rank of 2 GB crashed while small writes were going to it, and 8 bytes between two bystanders took 350 ms.

**Found by.** The audit of 99c9612.

**Cause.** `process_vm_writev` holds a reference to the rank's address space. If the rank ends during the call, the caller drops the last one, and tears it all down before it returns.

**Fix.** [A porter](slow-page-of-one-rank-kills-the-agent.md) makes the call, and is left behind as soon as the rank's death mark is seen. In eight crashes, the bystanders' worst round trip took 21 ms.

**Cost.** None beyond that fix's. The porter shares the control thread's core until it has finished.

**The case then failed under heavy load,** but not for the crash. Timestamps put the worst round trip before it, among the writes to untouched huge pages. A porter computes for milliseconds in each such fault and
never sleeps, so the control thread waited for all of them in turn. Now a look that finds a small copy computing counts like one that finds it asleep. With the writes going on for 120 ms, the worst round trip fell
from 64 to 101 ms to 12 to 16 ms, in four runs each. Such writes now begin holdups, which [made them slow on long links](accesses-to-untouched-huge-pages-take-a-round-trip-each.md).

**Test.** `tests/cases/agent-frees-a-dead-ranks-heap`, `HeldUp.ItsDeathIsNotHeldUp`, and `Porters.OneThatComputesForLongInASmallJobIsLeftBehind`.
