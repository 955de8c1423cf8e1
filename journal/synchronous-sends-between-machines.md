# Synchronous sends between machines, and threads that post them

**Decision.** A direct connection carries a synchronous message, and the receiver takes it only into a waiting receive. MPI's threads that poll stand back for one that posts. Several threads made no offers, [until MPI lost its common lock](shards-for-threads.md#threads-that-share-a-communicator).
[The data path](../docs/data-path.md#direct-connections) has the rules.

## The problem

`MPI_Ssend` between machines took four turns of the agents, and five times Open MPI's time. Four threads with `MPI_Issend` and `MPI_Test`, as in SWIFT, took 1.8 times its time between machines and seven times within one.

## Between machines

| Option | Verdict |
|---|---|
| An ordinary message, and a receipt at its match | Argued. A drop, a cancel, a loss and a closed context would each need a second abort path, in the rank. |
| A receipt that MPI's component sends | Argued. The send would then wait for the receiver's next call. |
| **The mark is raised only together with the match** | Chosen. The acknowledgement then proves the match, and the repeats and fences need no change. |

The receiver looks at the buffer before it raises the mark, with the same function as for [an offer](offers-in-rings.md). A message without a receive stays in front of the stream for 0.2 ms, as threads are that far apart, and is then declined.
Such setbacks pause only the synchronous sends, or a receiver that probes would pay for each: any other message's success would end the pause.

At first a synchronous message needed no room in the budget, since it meets its receive. The simulation found a receiver past its budget, as a copy that is put off keeps the payload. It now needs room like any other.

## Threads

A profile showed the cores idle for 60% of the time. Threads that polled only tried the component's mutex, so one of them nearly always had it, and a thread that posted slept on it.
Within a machine, an offer waited for its answer under that lock, while the thread that would have posted the receive waited for the other rank's lock, whose holder was making an offer too.

Each change by itself, in us for a round of four threads with 16 messages of 1 KB each way, on eight cores of a busy host:

| | Between machines | Within one |
|---|---|---|
| Before | 2,456, 3,231 | 2,079, 2,263 |
| Synchronous sends go directly | 3,513, 3,734 | |
| Before, in a later round | 2,292, 2,274 | 1,608, 1,565 |
| Those that poll also stand back, and one that posts spins first | 1,227, 1,210 | 2,030, 1,405 |
| No offers either | | 584, 451 |
| Open MPI, in that round | 2,352, 2,311 | 235, 246 |

On a quiet 32-core EPYC virtual machine, with two runs of each in turn:

| Messages of a thread | Orrery | Open MPI |
|---|---|---|
| 2, between machines | 224, 270 | 425, 392 |
| 16 | 918, 715 | 1,789, 1,853 |
| 2, within one | 183, 187 | 57, 52 |
| 16 | 409, 426 | 149, 194 |
| 16 by `MPI_Isend`, within one | 192, 213 | 159, 157 |

Three later runs of 16 messages, on the commit that landed, took 888 to 1,009 between machines against 1,677 to 1,859, and 460 to 656 within one against 188 to 204.
A lone `MPI_Ssend` of 8 B or 6 KB between machines takes Open MPI's time there.

## What stands in the way

**Within a machine the threads miss their target, at 2.2 to 3.6 times.** Their messages take two turns of the agent, each a loan of a core.
They need an offer that outlasts its post. That was designed and not built. The receiver would have to keep offers that have no receive, judge them out of order, and show them to probes, or the agent would have to repeat them for a stopped sender, and it maps no ring.
The same would serve a receiver that probes: a sparse exchange by `MPI_Issend` and `MPI_Iprobe` takes 15 to 33 times Open MPI's time within a machine, and five times between two.

Threads with messages of 300 KB take two to eight times Open MPI's time. The copies are made under the component's one lock.
