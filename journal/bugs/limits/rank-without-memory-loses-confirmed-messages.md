# A rank without memory lost confirmed messages

**How it showed.** A rank is out of memory for a moment, as under `ulimit -v`, and makes no call meanwhile. Once 2 MB of unexpected messages have come, a quarter of its budget, all are destroyed, though their sends have succeeded. Its peers get `peer_died` and it gets `agent_lost`, though neither it nor its agent has died. If the library's threads have no heap of their own yet, the rank then also aborts on an uncaught std::bad_alloc.

**Found by.** The independent test of stress and long jobs, by a model.

**Cause.** The agent acknowledged up to a budget of 8 MB, which the rank took from the heap only as it was used. Its reserve had 2 MB. After that the matcher threw, and `ReportReader::give_up` hung up on the agent. `Watchdog::attach_again` caught nothing.

**Why the checks missed it.** The tests' scarce heap failed only the allocations of the calling thread, and never those of the library's own.

**Fix.** The reserve has three budgets and 12 MB, joins its holes, and is refilled from the heap. Once a third is used, the agent holds the senders back as at the cap on envelopes. If it is spent all the same, the reader *starves*: it leaves the records in the ring until there is memory.
Doing only the last, with the old 2 MB, was rejected, as a wait for a message behind those would hang. The watchdog tries again after `bad_alloc`.

The first version had five faults of its own, with a page each: [a spin](starved-rank-spins-in-its-next-call.md), [a probe that waited](starved-rank-waits-for-a-notice-in-a-probe.md), [too high a demand](loss-beside-a-deep-queue-starves-a-rank-with-memory.md), [a late recovery](receive-is-refused-after-memory-has-returned.md) and [the limit on data](reserve-takes-most-of-a-limit-on-data.md).
One way to the old loss is left, and is in docs/limits.md: a single step that needs more than the rest of the reserve. It has no case.

**Cost.** 36 MB of addresses for each process by default, and a few loads for each record that is read. A starved rank finishes no request that needs its agent. The channel has one more word. Speed was not measured.

**Test.** The case of this name, `LateMatcher.SoTheyAreWhileItLacksMemoryUnlessAReceiveWaits`, and `starved_receiver`, in which the heap runs dry for all threads at each allocation of the receiving paths in turn.
