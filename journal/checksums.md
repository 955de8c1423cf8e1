# An end-to-end checksum

The checksum is on by default. It is a CRC-32C, which each end of a lane works out in place. This page has the three designs in their order.

## Records under the protocol, off by default

**The problem.** TCP's 16 bits let some damage through, and see none that happens in the card. An agent that flips a bit in one
read out of 40 shows the result: within the first rounds a receive succeeds with wrong bytes (`Checksum.WithoutItDamageReachesTheApplication`).
The rule set beforehand was that a checksum becomes the default if it costs Larkspur less than 1%.

**Where to put it.** Only the last option was built. The others fell to the reasons given.

- **A field in each frame and slice trailer.** The obvious one, and the first plan. But a damaged kind or length is used before
  the field is found, every frame grows when the checksum is off, and a slice has already landed when its trailer fails. For a
  receive that is harmless. For a remote write, it leaves garbage in a region that its owner may be reading.
- **Summing the rank's memory in place,** to keep the path without a staging copy. A region may change while it is read, which the
  contract allows. The sum would then differ from the bytes sent, again on each retry, and a sound link would be given up.
- **A keyed code, to stop tampering as well.** Without encryption it is half a defence, and a tunnel gives both halves.
- **Records under the protocol (chosen).** A connection carries records with a length, its complement, and an XXH3 seeded with the
  record's number. Nothing is used before its record has passed. A mismatch breaks the connection, and the core already resumes
  streams and asks for slices again after a reset, so it didn't change by a line. With the setting off, the wire is the same as
  before, and the price is a test of a null pointer for each read and write of a control socket.

The complement is there because a damaged length would otherwise leave the reader waiting until the link's stall timer fires.

**The cost.** `ORRERY_CHECKSUM=on orrery bench larkspur --steps 5 --cores-per-machine 8 --bind none`, four runs each, alternating.
Agents don't poll in this setting, so their CPU time is work. Each run verified 11.9 GB. The host was heavily loaded, and step
times (0.9 to 9 s) said nothing.

| CPU seconds of the three agents | User | System | Together |
|---|---|---|---|
| Off | 1.4 to 2.6 | 13.9 to 14.4 | 16.0 (15.8 to 16.5) |
| On | 2.6 to 2.9 | 15.1 to 15.6 | 18.2 (18.0 to 18.4) |

That is 13% more for the agents. Beside the ranks' 58 s of compute in those steps, it is about 3% of the job's CPU time. The guess
had been that the hash would be all of it, but more than half is system time. That was not traced. The likely causes are a second
read for each record, and a buffer for each lane that is colder than one for each thread. Memory from the allocator also loses its
path without staging, which these runs don't include.

**On a quiet machine.** The guess was that spare cores would hide that cost. They don't. `orrery bench larkspur --steps 15` in the reference
setting, at 53f96fc on a quiet 32-core virtual machine (AMD EPYC), two alternating runs each:

| | Step ratio, p50 | Added to the step, p50, ms | Added to the worst step, ms |
|---|---|---|---|
| Default | 1.014, 1.015 | 6.1, 6.5 | 17, 11 |
| `ORRERY_CHECKSUM=on` | 1.200, 1.183 | 88, 78 | 152, 193 |
| `ORRERY_COURIERS=off` | 1.192, 1.168 | 81, 68 | 150, 163 |

Lanes with checksums do without couriers, and the last row shows that this accounts for most of the loss.

**So it was off by default.** It lengthened the median step by about 17%, where the rule allowed 1%.

## On by default

**That rule was wrong.** Promise 1 says "exactly the bytes sent", Larkspur moves 250 GB in a step, and a wrong answer is no price for speed. The checksum is now the
default. A walk through every socket that leads to another machine found three more holes, which the setting had never covered:

- **The launchers' links** carry the job's table, PMIx fences and exit statuses. A flipped bit changed a status or a fence's data in silence. Each message is now a
  record, and a bad one resets the connection, which the link already survives (`Links.AMessageThatIsDamagedInAnyByteIsNotHeardAndComesAgain`).
- **An agent's table and snapshot,** which a machine that rejoins and `orrery status` ask for. They are a record too, and are asked for again.
- **A damaged handshake** gave no wrong bytes, but a launcher took it for a wrong secret and ended. It now gives up after four
  (`RealMachines.ARejoinAsksAgainAfterADamagedAnswerOrTable`).

Datagrams and greetings were covered already, by the proof of the secret.

A path that damages every large packet then turned out to give [no error at all](bugs/links/damage-to-every-large-packet-gives-no-error.md).

## Summing in place

**The problem.** The checked lanes were a second copy of the lanes, and staged every byte at both ends. The two reasons against summing in place hold for regions only. A receive's or read's buffer is undefined until it
completes, and a send's must not change.

**The design.** There is one kind of lane. A slice's header and trailer each have a seal, and the trailer has the sum of the bytes.

| Bytes | The sender sums | The receiver sums |
|---|---|---|
| Of a message | The pages that a courier has just lent, the agent's mapping, or the staged copy | The pages that a courier has just filled, the agent's mapping, or the staged copy |
| Of a read | The copy that is sent, as the region may change | As for a message |
| Of a write | Its mapping, or the staged copy | The whole slice in the agent, before any of it is stored |

- **A sum passes from hand to hand.** Pieces end wherever a socket ends them, and the next may be another thread's, in another process. A CRC's whole state is its result, so it fits into the errand, and no value of it can harm the agent.
- **A socket may refuse what the courier has summed.** The sum then stays ahead, and the repeated bytes are not summed again.
- **A late courier.** The agent waits 8 ms, stages the bytes, and reads back what the courier had placed. A sum that has begun can't be disarmed as a call can, so `CourierBuffers` keeps that one request from completing until it has ended.
  That wait is under the session's lock. It is long only if a page that the courier's call has just touched is evicted, slow to return, and yet passed by the agent. An error waits 50 ms at most, and the fault guard covers a buffer that is
  unmapped after that. A signal from the agent would have needed no wait, but it would crash a program that has replaced the handler, and stop a debugger.
- **A buffer that changes looks like damage.** Programs do receive several messages into one scratch buffer, which used to work. With eight of 4 MB the sums differed on the first try and on the second. So after two breaks within 10 s both
  ends sum private copies for 2 s. At first one break was enough, but then every plain reset cost 2 s of staging. Fetching only the bad slice again, with no break, was rejected: the sender would not learn that it has to copy.
- **The control stream** made three more copies of each byte. A record is now sent from the stream's own memory, and unwrapped where it was read. Only what a call leaves unfinished is copied. This was not timed by itself.

**What it gained.** Larkspur's blocks alone (its halos and reads compiled out), 3 machines of 8 ranks on 8 cores each, on a quiet 32-core Zen 3 virtual machine. Three alternating runs of 10 steps, still with CRC-64:

| | Added to the step, ms | CPU s for each machine and step | `orrery bench block`, GB/s |
|---|---|---|---|
| Checked lanes (25822c3) | 130, 120, 114 | 1.01, 0.98, 0.85 | 4.0, 4.3, 4.7 |
| In place | 77, 75, 74 | 0.62, 0.60, 0.66 | 8.5, 9.2, 8.9 |
| Checksum off | 49, 53, 53 | 0.47, 0.44, 0.51 | 11.5, 11.7, 12.5 |
| A prototype with the same pipes, and no checksum or promises | 40, 40, 38 | 0.37, 0.35, 0.43 | |

**Which sum.** The estimate had been 6 ms, and it cost 22. The wrong guess was that CRC-64 is as quick as CRC-32C. That was measured, but on a processor with AVX-512. One core, pieces of 256 KB, in s/GB:

| | Zen 5, from memory | Zen 5, in the cache | Zen 3, from memory | Zen 3, in the cache |
|---|---|---|---|---|
| XXH3 (xxHash 0.8.1, dispatched) | 0.075 | 0.016 | 0.071 | 0.024 |
| CRC-64 (ISA-L 2.30) | 0.039 | 0.028 | 0.084 | 0.078 |
| **CRC-32C (ISA-L 2.30)** | 0.040 | 0.022 | 0.059 | 0.042 |

A sender reads from memory and a receiver from the cache, so the pair counts. XXH3 about ties on Zen 3 and loses on Zen 5, and its state of 576 bytes would have to cross between processes. CRC-32C is what iSCSI and SCTP use.
It misses one damaged slice in 2^32. Within the step, with a clock around each sum in the couriers, three runs of 8 steps of blocks alone:

| | Added to the step, ms | Sender's sum, s/GB | Receiver's sum, s/GB |
|---|---|---|---|
| CRC-64 | 72, 68, 54 | 0.140, 0.128, 0.110 | 0.112, 0.105, 0.089 |
| CRC-32C | 64, 63, 59 | 0.125, 0.125, 0.109 | 0.059, 0.058, 0.052 |
| A function that returns a constant | 50, 47, 47 | | |

The sender's sum is the larger part, and hardly depends on the algorithm. Lent pages are otherwise never read at that end, so it is one more pass over memory, while 24 cores use that.

**The rest of a block's path.** A courier lends 820 KB at a time, at 0.035 s/GB, and takes 620 KB, at 0.24 s/GB. An errand makes about 3.6 context switches and 4 futex calls. Two changes gained nothing beyond the noise, in the runs of the last table:

| With CRC-64 | Added to the step, ms | A receiver's piece, KB |
|---|---|---|
| A low-water mark of up to 1 MB on the receiving socket | 73, 74, 52 | 627 |
| Slices of up to 4 MB instead of 2 | 68, 68, 61 | 658 |

**In the whole step it misses its target of 10 ms.** The same layout on Zen 3 with all traffic, three runs of 8 steps, in this order each time. All rows but the first had the clocks in the couriers.

| | Added to the step, ms | Sender's sum, s/GB | Receiver's call and sum, s/GB |
|---|---|---|---|
| CRC-64 (e762fbe) | 118, 127, 114 | | |
| **CRC-32C** | 122, 125, 118 | 0.114 | 0.218 + 0.062 |
| Checksum off | 101, 104, 91 | | 0.201 |
| The sender prefetches the start of each page, 24 KB ahead | 119, 117, 111 | 0.157 | 0.199 + 0.058 |
| It prefetches every line, 6 KB ahead | 117, 117, 108 | 0.170 | 0.195 + 0.059 |
| That, and one line 32 KB ahead | 117, 114, 103 | 0.173 | 0.199 + 0.060 |
| It prefetches 16 pages side by side | 122, 115, 110 | 0.127 | 0.218 + 0.061 |

So the checksum costs the step 21 to 27 ms there. The sums themselves explain about 13, and the rest was [traced later](the-cost-of-a-block.md), to too many copies at once. The step does not show CRC-32C's gain, which is 3 ms by the clocks in the couriers and so within the noise. It was kept for the
receiver's CPU time. Every kind of prefetching made the sum slower, yet the step was shorter, even with the kind that changed least. That may be the order of the runs, so none was kept, and it deserves a run in another order.
On Zen 5 the sum from memory is already as quick as loading one byte of each line, and no prefetching helped. In a loaded run there, the sums took 0.060 and 0.039 s/GB, which would be 7 ms a step; that step was not timed on a quiet host.

## What damage does, path by path

[The manual](../docs/security.md) leaves these details out. They still hold.

### The checksum

TCP's own checksum has 16 bits, is often computed by the card, and so misses what the card, its bus or a middlebox damages. So Orrery checks
every byte that it sends between machines.

| Bytes | Check | After damage |
|---|---|---|
| Control streams and bulk lanes | CRC-32C | The connection is replaced, what is unconfirmed is sent again, and the agent writes a warning. |
| Direct connections between ranks | CRC-32C | The connection is closed, and what is unconfirmed goes through the agents. |
| Launchers' messages, and agents' tables and snapshots | CRC-32C | A new connection repeats them. |
| Handshakes | The proof of the secret | The dialler tries again. A launcher or tool gives up after four wrong answers. |
| Datagrams | The proof of the secret | The datagram counts as lost. |

CRC-32C finds every change of up to three bits, or within 32 bits in a row, and misses one in 2^32 of the others. Applications see only a delay, unless nothing gets through for 2.6 s, which is a cut. Damaged bytes may lie in the buffer of a receive or read
until it completes, but never in a region. A buffer that changes during its transfer, as when two receives share it, looks like damage. For 2 s after lanes have
broken repeatedly, the agents therefore sum private copies, and such a transfer still ends.

Copies within a machine are not covered, nor is
what mpirun, Slurm or Open MPI's own transports carry.

`ORRERY_CHECKSUM=off` drops the check of the table's first row, and [saves its cost](checksums.md). A receive can then succeed with bytes that the network has changed.
The setting must be the same everywhere, and [a difference is refused](../docs/inspecting.md#settings-that-must-agree).

[testing.md](../docs/testing.md#fuzzing) says how all this is tested.
