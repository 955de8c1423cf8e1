# The send pool

## The problem

Envelopes keep their order in one stream, and an eager payload travels with its envelope. A payload of up to 8 KB rode in the command ring, but the agent could use that copy only at once. If the send had to wait
for its turn, or was longer, the agent read the rank's memory in the middle of the stream. That took a system call and a second thread, and a slow page could stop it.
Bounce buffers in the allocator's arena covered some of these cases, but the application can remap the arena, so the agent had to ask the kernel before it trusted them.

## The options

Only the last was built. The others were rejected by argument.

| Option | |
|---|---|
| The agent copies the ring's payload into its own memory when a send must wait | Its memory then grows with the backlog of all its ranks, and its thread, which they share, makes the copy. |
| A larger command ring, released only at completion | One send that waits would stop the ring for all. |
| A part of the arena, as before | The application can remap or exhaust it. |
| **A file of the session's own, which each agent maps** | Chosen. |

The command is unchanged: its `buffer` is the address of the copy. So lanes and fetches reach it like any other memory, and the agent finds its own view by a range check.

## What is copied

| Length | Copied while the pool holds less than |
|---|---|
| Up to 8 KB, or any that wishes to be eager | 64 MB |
| Up to 64 KB | 16 MB |
| Up to 256 KB, which is eager only on an idle link | 512 KB |

A burst of 30,000 halos takes about 20 MB. Pages are taken only as used, and the lowest free ones are always next. A send that isn't copied is fetched from its own buffer.
A payload of up to 136 B also follows its command, in the three cache lines that the agent polls.

## Cost

A payload of 8 to 256 KB is copied once more than before, by its own rank. The post waits for a slow page of it, as it did for a shorter one.
A send that waits keeps its chunk of 16 KB, so 4,096 such sends, each with 16 KB of other traffic after it, fill the pool. Later sends are then slower, and no less sure.

## Gain

Together with [the fault guard](the-fault-guard.md), it took the full step from 1,195 to 832 ms ([the runs](placing-small-payloads.md#the-progress-thread)). The two were not timed apart.
Most of that is probably the pool's, since the agent then read each bounce buffer through a porter, while the probes had cost 9 ms.
