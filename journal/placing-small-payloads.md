# Placing small payloads

The rank places every payload of up to 8 KB, on [a progress thread](#the-progress-thread) if its application is away. The sections before that one are of the first design,
in which the agent did so. That was decided by argument, from the costs of the system calls.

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
- **Chosen then: the ring first, and the agent if the rank doesn't come.** A payload of up to 8 KB follows its report. If it still lies there after 2 ms and the
  rank has not moved, the agent writes all such payloads to their buffers, up to 255 in a call, and marks the reports as placed. From then on it skips
  the ring for that rank, and writes in batches at the end of each round, until it sees the rank's position move again.

So the agent learns what the rank is doing from the ring's own read position, and the rank does nothing extra to tell it. Larger payloads, and any buffer
from the allocator, are written at once: for those the call is small beside the copy, or there is no call.

2 ms is long enough that a rank which looks between pieces of compute always gets there first, and is a small part of the deadline's 50 ms.

## The catch

Two parties may now copy the same payload, and the agent must not do so after the rank has returned the buffer to the application. A lock word in the
channel settles it. Both sides only ever *try* it, so a rank that is stopped while holding it can't block the agent. It delays only its own payloads.

## The progress thread

The first design made the agent a writer of every receive's buffer. So a slow page could stop it with the ring locked, and it had to retract records and make them again in another order.
Now a payload always follows its report. If it still lies there after 4 ms, or the ring is full, the agent wakes a thread of the rank, which takes the reports as a call would.
It copies each payload without the session's lock, and [only what must follow that payload waits](bugs/memory/stuck-payload-keeps-its-place.md). When 4 MB of payloads wait for room, as for a stopped rank, the agent writes further ones itself.

It is a real trade-off. The thread runs on the rank's own core, even where the agent has spare ones, and costs two switches of threads for each call. The agent's way cost a system call for each round, on the one thread that all ranks share.
Both were measured with `orrery bench larkspur`, three machines of eight ranks on a 32-core EPYC, checksum on, while the agent still copied through porters. Each figure is a run's median, and the variants alternated.

| Step in ms, three runs | Full | Reference | Short |
|---|---|---|---|
| Before the fault guard and the send pool | 1,206, 1,195, 1,140 | 839, 816, 762 | 20.9, 21.3, 21.0 |
| With them, and the agent places | 832, 849, 819 | 472, 499, 491 | 21.4, 20.3, 19.5 |
| **With them, and the progress thread places** | 803, 794, 768 | 526, 492, 503 | 20.8, 20.6, 20.1 |

The thread won the full step by about 40 ms. The other two settings are within the runs' ranges, and may favour the agent. It also removes the ring's lock and the retractions, and matching in the rank will need it.
The agent's way is in the commit "rank: send short payloads from a pool that the agent maps". The 4 ms were not tuned: they are half as many calls as 2 ms, and a small part of the deadline's 50.

The price is that a stopped rank gets no small payload into its buffers until it runs again.
