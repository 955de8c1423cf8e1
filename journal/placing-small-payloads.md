# Placing small payloads

**This was decided by argument,** from the costs of the system calls, which were measured alone beforehand. The rejected designs
were not built, and the two constants were not tuned.

## The problem

A halo has arrived and matched. Its bytes must get into a buffer in another process. A rank that is waiting wants that done as fast as
possible. For one that is computing, the contract wants the bytes in place by the deadline, with no library call.

| Measured alone, on a 32-core virtual machine | |
|---|---|
| Handing a cache line to a polling process | 0.14 to 0.34 us |
| One cross-process call | 0.6 us |
| Each 256 B piece, with many to a `process_vm_writev` | 0.16 us |

## The options

- **The agent always writes the buffer.** A lone message pays 0.6 us, more than the whole of Open MPI's 0.46 us over shared memory. And every
  message pays in the control thread, which all of a machine's ranks share.
- **The payload always rides in the ring, and the rank copies it.** It is the fastest for a waiting rank. But the bytes of a computing rank are not
  in place, which breaks the promise, and the copying moves onto its critical path. Its ring fills, too: 3,000 halos are about 2 MB, and the ring is 512 KB.
- **The rank says when it is waiting.** That is a store to a shared line on every wait, and a rank that polls with `test` between pieces of compute is
  in neither state.
- **Chosen: the ring first, and the agent if the rank doesn't come.** A payload of up to 8 KB follows its report. If it still lies there after 2 ms and the
  rank has not moved, the agent writes all such payloads to their buffers, up to 255 in a call, and marks the reports as placed. From then on it skips
  the ring for that rank, and writes in batches at the end of each round, until it sees the rank's position move again.

So the agent learns what the rank is doing from the ring's own read position, and the rank does nothing extra to tell it. Larger payloads, and any buffer
from the allocator, are written at once: for those the call is small beside the copy, or there is no call.

2 ms is long enough that a rank which looks between pieces of compute always gets there first, and is a small part of the deadline's 50 ms.

## The catch

Two parties may now copy the same payload, and the agent must not do so after the rank has returned the buffer to the application. A lock word in the
channel settles it. Both sides only ever *try* it, so a rank that is stopped while holding it can't block the agent. It delays only its own payloads.
