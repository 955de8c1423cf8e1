# Reads that the owner answers

**Decision.** A read of up to 64 KB is asked of its owner, in a pair ring or on a direct connection, if that is likely to be in the library. On any doubt the agents serve it.
[The data path](../docs/data-path.md#short-reads) has the rules.

## The problem

With a rank on every core, each read needed one or two agents, and so a loan of a core at each end. Eight ranks that read from each other queued at one engine. A read of 8 B took 18 times Open MPI's time within a machine, and three times between two.

## The options

| Option | Verdict |
|---|---|
| The reader copies from the owner's memory | It [could hang](reading-a-neighbours-region.md). |
| MPI's windows send a record, as for an accumulate | Argued. It does nothing for the native calls, and a record can't be handed to the agent once its target turns out to be computing. |
| **The owner answers, and the reader may repeat** | Chosen. A read changes nothing, so a repeat needs no mark, and a late answer is dropped by its serial. |
| Writes in the same way | Argued. An owner that is stopped between its mark and its store would let a write succeed unseen, or land after a fence. |

## Why the promises hold

| Case | What happens |
|---|---|
| A withdrawal | The owner copies under its session's lock, and strikes the region off under that lock before `withdraw` returns. The list ends with the matcher, so at a leave and with a lost agent. |
| A forged key, no right to read, or a range out of bounds | The owner checks a copy of the request against its own list, and refuses. The agents then name the cause. |
| An owner that is stopped, dead, cut off or gone | No answer comes, and the repeat meets the agents' errors. Reads are repeated before a cancel, a leave and the acknowledgement of a loss, so the agent knows every request that those concern. |
| A slow page | The owner refuses a range that is not in memory. The reader places an answer like any other payload. |
| Earlier writes | A write completes only once it is in the owner's memory, and nothing is cached. MPI's short gets stay behind the window's records, as before. |
| An answer of another length, or out of turn | The reader repeats all its reads of that owner. |

## What failed

- The first version had a class for each direct connection, with its own time-outs. One class for both ways, which shares the watch over chunks, was shorter.
- **Reads first avoided any thread that had lately computed for long.** That took in every benchmark, since each fills its buffers first. Now the end of the last burst decides, and a stretch counts only if it follows a test. Going by the stretches alone was tried again, in d7cc76e4. Eight reads beside compute then took 185 to 204 us at 2x4, as if no owner were asked.
- **Through MPI the first version gained little, and sometimes lost.** A rank that had finished waited in an allreduce, at the messages' endpoint, while its regions were at the windows'. So a thread that waits now answers for all endpoints of its process.
- Asking a neighbour that wasn't looking cost the short Larkspur step 0.2 ms, in time-outs. A neighbour is now asked only if its channel shows a thread that waits or tests.
- **A first read of a neighbour ended the endpoint if the heap was dry,** since the record of a pair did not come from the reserve. The table of requests found that.
- **Reads first shared the forecast by which [messages are held](holding-bursts.md).** One delay of a millisecond spoils that for hundreds of bursts, and a batch of eight reads then took about eight writes. A read behind an unanswered one is now always held.

## Measurements

Eight reads of 256 B by `MPI_Rget`, with compute between the tests, in us for each batch. These are three alternating runs on a quiet 32-core EPYC virtual machine.

| Layout, and us between tests | 8a1d6b61 | Owners answer | Open MPI, in those runs |
|---|---|---|---|
| 2x4, 5 | 218, 201, 202 | 131, 134, 115 | 212, 177, 262 |
| 2x4, 20 | 236, 192, 199 | 141, 137, 128 | 234, 255, 241 |
| 4x2, 5 | 163, 138, 134 | 111, 107, 118 | 164, 170, 163 |
| 4x2, 20 | 160, 148, 145 | 136, 122, 117 | 238, 227, 234 |

The rest is of the version that shared the forecast. The native calls, in us for each read, as single runs on eight cores of a busy host:

| | 1x8, before | After | 2x4, before | After |
|---|---|---|---|---|
| One of 8 B | 43 | 2.8 | 92 | 35 |
| 4 KB | 109 | 6.8 | 136 | 36 |
| 43 KB | 371 | 31 | 410 | 61 |
| 64 of 6.5 KB at once | 48 | 5.7 | 51 | 15 |

Through MPI, over Open MPI's time:

| | 1x8, before | Only the own endpoint | All endpoints | 2x4, before | Only the own endpoint | All endpoints |
|---|---|---|---|---|---|---|
| One of 8 B | 18 | 3.9 | 2.4 | 3.3 | 5.0 | 0.8 |
| 4 KB | 13 | 6.8 | 0.8 | 4.9 | 2.3 | 0.8 |
| 43 KB | 11 | 3.6 | 1.0 | 6.6 | 2.1 | 0.9 |

The last column of each is from a quiet 32-core EPYC virtual machine, and the others are from the busy host.

## Left

- An owner of another machine can't be seen. A reader that waits pays 0.25 ms for finding it busy, and then tries ever more seldom, down to one read in 255.
- Each answer asks the kernel whether its pages are in memory. The kernel says yes for every page of a file that the owner may not write, so an owner can wait for such a page under its session's lock, as [a sender of chunks](long-messages-through-rings.md#open) can.
- Puts that carry a request, and long ones, still go through the agents.

## The design in detail

[The manual](../docs/data-path.md) keeps only the outline of this. The figures are those of wire version 18.

### Short reads

A read of up to 64 KB may be asked of its owner, in a pair ring or on a direct connection. Any thread of that process that waits in the library copies the bytes from its own region into the answer.
A read changes nothing, so on any doubt it is simply repeated through the agent, and a late answer is ignored. The doubts are a refusal, as for a bad key or a page that is not in memory, no answer in about 0.25 ms, a cancel and a leave.

An owner is not asked if it is a neighbour that neither waits nor tests, if it has lately failed to answer, if the reader went on computing after its last posts, or if the agent has a core of its own.
