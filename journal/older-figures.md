# Older figures, and text that left the manual

**Superseded.** The manual had figures from a dozen builds, and two lists of the same bugs. Its figures now come from one commit, in [results.md](../docs/results.md). These passages were taken out, and are kept as they stood. Most figures predate the copy queue, the send pool and the default checksum.

## From memory.md

Unless they say otherwise, the figures below are from one 32-core VM that was heavily loaded by other work. Bytes and counts repeat closely; times don't.
The runs of `incast` and `pinning` are from an older build.

A receive, probe, claim or collective that waits is never blocked by the cap, and the order of matching holds. The held machine
[is told what it waits for](bugs/matching/receive-past-the-envelope-cap-is-late.md), and looks that up in an index. That takes one round trip, or two if envelopes are on their way, however far back the message is.
The sender's agent keeps about 70 B more for each message that is held back, and 30 B for each further mask that needs an index, of which there are at most seven.
It also keeps about 60 B for each receive that may want one of them, or did lately: at most twice as many as the receiver has ever had requests at once, and 1,300 more.
A probe or claim says `no_message`, and a receive `cancelled`, only once the held machines have looked for it. So however short its timeout, it may take that round trip longer,
or half a second, once, if such a machine is silent. A receive that has been cancelled takes only a message that the rank had turned away before, so in a loop of them the second gets it.
One that is dropped waits as long, and takes nothing. If it has seen a message, the first timed wait for the next receive that accepts that may pass its timeout by up to half a second, so in a loop of them the second gets it too.
A cancel or a drop ends at once while 256 others wait, and so does the cancel of a receive once a return is acknowledged.
A message that a probe has seen there stays with its sender, and is found again by the receive. A probe or claim that doesn't wait can't look that far, even for that message.
If it finds nothing while senders are held back and there is no room, it fails with `envelope_limit`.

| Phase | JSON | Measured | Limit |
|---|---|---|---|
| One 64 KB message each | `large/growth_bytes`, rank and agent | 13.5 MB | 24 MB |
| Then 1,000 halos each | `receiver_growth_bytes`, rank and agent | 67.4 MB | 116 MB |
| | `halos/bytes_per_envelope` | 57 B | 96 B |
| Received in reverse | `reverse/agent_growth_bytes` | 73.9 MB | |
| Again, with 2,360 halos each | `cap/envelopes`, `cap/held_back` | 1,867,776 and 493,224 | |
| | `cap/agent_growth_bytes` | 121 MB | 195 MB |
| Received by three kinds of wildcard | `wildcards/agent_growth_bytes` | 177 and 180 MB, on a host where the line above was 134 MB | 195 MB |
| Throughout | `unexpected_peak_bytes` | 8.0 MB | 8 MB |
| | `parked_bytes` of each phase | 0 | |
| First contact, and after the flood | `first_contact_eager_share`, `calm_eager_share` | 1.0 | |

Two runs at 5977dd5, on an idle Xeon, grew by 14.5 and 15.1 MB, then by 61 B an envelope, and by 153 and 159 MB with wildcards. The bystander's round trip is sampled throughout each phase.
This is the worse of those two runs, in us:

| | Before | As halos arrive | While they wait | Received in reverse | At the cap | Received by wildcards |
|---|---|---|---|---|---|---|
| Median | 249 | 233 | 257 | 439 | 239 | 310 |
| Median by time spent | 260 | 245 | 261 | 457 | 250 | 356 |
| p99 | 628 | 484 | 430 | 695 | 367 | 817 |
| Worst of a round trip or read | 1,700 | 2,800 | 500 | 5,600 | 600 | 8,400 |

So while a neighbour receives a million messages at full speed, [a round trip takes up to twice as long](serving-others-during-a-flood.md#while-the-flood-is-received), and has taken 27 ms in other runs.
The bystander's partner is a sender too, and answers only once it has posted its halos, so the second column misses the flood's start.

Every byte and the order of every match are checked. `--machines`, `--ranks-per-machine` and `--scale` shrink the run, and the cap with it unless
you have set one. `--steps` is the least number of the bystander's samples in a phase.

| For each cycle | 32 peers | 4,024 peers | Whole buffers pinned, 32 peers |
|---|---|---|---|
| `pinned_peak_bytes` | 2,048 MB | 2,048 MB | 2,048 MB |
| `pulled_share` | 1.00 | 1.00 | 0.67 |
| `registrations`, and as many `evictions` | 12,381 | 13,177 | about 9,000 |
| `hits`, which are slices that share a chunk | 9,500 to 24,500 | 172,411 | 2 |
| With the budget all exposed, `exposed/pipelined_share` | 1.00 | 1.00 | 1.00 |

`throughput_vs_unlimited` compares two jobs that run one after the other, so it needs a host whose load is steady. On this one, seven runs gave
0.41, 0.97, 0.97, 1.06, 1.17, 1.19 and 1.92, which is the load and not the budget. With the two jobs run side by side, at a quarter of the scale, three runs
gave **0.97, 0.99 and 1.01**, at 2.3 GB/s. That is far below the profile's rate; the journal says what registration would cost at the full rate.

On a quiet 32-core virtual machine (AMD EPYC), at 53f96fc, two runs at full scale gave **1.04 and 0.99**, at 8.8 and 8.0 GB/s. Both had a
`pulled_share` of 1.00, and pinned 2,048 MB at the peak. At 07dec1c, three runs on an idle 32-core Xeon gave **1.06, 0.98 and 0.98**, at 6.1 to 6.8 GB/s, and all by pull.
At 863d94b, three on the EPYC gave **0.95, 1.03 and 0.96**, again all by pull, one at 061c6cd gave **0.99**, and one at 5977dd5 on the Xeon **0.96**.

The 4,024 peers are `--machines 64 --ranks-per-machine 63`, in one run with no profile. 55 of them share the first machine, and their own buffers are in its count.
[The journal](pinning-a-window.md) has the comparison with whole buffers.

A small `pinning`
run moved 1.2 GB/s under the filter, and 1.3 without. That was before the agent looked up
the pages' rights for each access, which it must, as this way in ignores them like a debugger. Before Linux 6.11, each such look reads all of the rank's `/proc/self/maps`.

## From deadline.md

### Measured

`worst_over_bound` for four machines of two ranks, on a VM of 32 cores whose other cores were busy. Each figure is one run of 35,040 transfers, from an older build.

| Link | Two spare cores for each agent | No core for the agent | Late there |
|---|---|---|---|
| `native` | 0.75 | 0.87 | |
| `infiniband-100` | 0.73 | 0.90 | |
| `ethernet-25` | 0.57 | **1.06** | 2 in `local` |
| `ethernet-10` | 0.79 | **1.01** | 1 in `local` |
| `ethernet-1` | 0.76 | 0.83 | |
| `long-haul` | 0.72 | **1.37** | 255 in `stream` |

Single runs of a newer build gave 0.41 for `native` with spare cores. Without them it gave **1.22**, with 14 late in `stream`, and `ethernet-10` gave 0.73.

Host stalls mattered in one of the table's runs, where one of 99 ms would have made 15 more transfers late. Links shaped by `tc` have not been measured with this observer.
**On real machines, 17 runs of 94 missed** with no delay or loss added.

Half is the best possible for a long transfer.
[The journal](keeping-the-deadline.md) tells how the windows work, and `tests/progress` holds them to the bound on a simulated clock.

## From protocol-choice.md

These figures are from an older build. Each is one run, or three where there are three:

| Worst over the best forced | EPYC, buffers reused | `--fresh-buffers`, never registered | Xeon, reused | Fresh |
|---|---|---|---|---|
| One machine | 1.02 | 1.02 | 1.03 | 1.04 |
| `native` | 1.01 | 1.06 | 1.02 | 1.01 |
| `infiniband-100` | 1.03 | 1.02, 1.04, 1.05 | 1.01 | 1.01 |
| `ethernet-25` | 1.04 | 1.03 | 1.07 | 1.05 |
| `ethernet-10` | 1.06 | 1.02 | 1.06 | 1.03 |
| `ethernet-1` | not run | 1.02, up to 16 MB | 1.01 | 1.03 |
| `long-haul` | not run | 1.01 | 1.00 | 1.01 |

The EPYC is an idle VM of 32 cores, at dc642d8 or 061c6cd. The Xeon's columns are older, from 12 cores of a shared VM, before first uses were timed.
The narrowest margin since is there, on all 32 cores: 1.04 and 1.07 for 8 MB of fresh buffers under `infiniband-100`, which are always pulled.

At 5977dd5 on the Xeon, reused buffers gave 1.02, 1.01, 1.01, 1.03, 1.06, 1.01 and 1.01, in the table's order, with up to three sweeps side by side on cores of their own. Fresh ones gave 1.05 under `infiniband-100`.

## From profiles.md

### How near the host gets

`orrery bench latency` and `block`, one run each at 5977dd5, an older build, on an idle 32-core Xeon VM. Its native latency varies from 5 to 10 us between runs.

| Profile | 16 B one way, us: added | measured | 256 MB, GB/s: profile | measured |
|---|---|---|---|---|
| `native` | 0 | 4.9 | | 16.5 |
| `infiniband-100` | 0.6 | 5.8 | 12.5 | 11.7 |
| `ethernet-25` | 1.15 | 6.4 | 3.125 | 3.10 |
| `ethernet-10` | 25 | 32 | 1.25 | 1.24 |
| `ethernet-1` | 25 | 32 | 0.125 | 0.125 |
| `long-haul` | 5,000 | 5,020 | 1.25 | 1.06 |

**The host can't reach the latency of the two fast profiles.** TCP alone takes several times as long, and InfiniBand's rate needs the cores of waiting ranks. They show
what registration costs, and nothing about a real card's speed. That a profile is never *faster* than its figures is a test.

### Larkspur under each

One run each in the reference setting, on that host and before the fixes too: 20 steps, or 4 for the last two. results.md has `native`.

| | `infiniband-100` | `ethernet-25` | `ethernet-10` | `ethernet-1` | `long-haul` |
|---|---|---|---|---|---|
| Median step ratio | 1.013 | 1.014 | 1.65 | 15.4 | 5.5 |
| Worst step | 1.06 | 1.11 | 1.91 | 15.8 | 5.5 |

A machine's 0.5 GB take the whole step at 10 Gbit/s (what a step needs).
At 1 Gbit/s a single 256 MB block takes five times the compute. Under `long-haul`, so does a chain of 250 reads.

## From limits.md

- **`leave` waits for the receives of its buffer-only sends to live peers,** even if it has an error to report already. Ending it sooner would lose those messages. `flush` reports the loss in time. [The journal](bugs/leaving/leave-holds-back-a-loss.md) says why this stays.
- **A pause that stops a machine's clock, while no neighbour is in touch, puts that machine's errors off by its length.** Nothing on the machine can detect such a pause, so the simulation's checks allow it.
  It occurs in 4.5% of the seeds†, which pause machines often.
- **Pauses that stop a machine's clock, with less than 0.5 s between them and before a stop of a rank, [count as part of that stop](bugs/membership/short-stop-is-taken-for-a-long-one-after-stopped-clocks.md),** even if the rank attached between them. So can one that ended up to 0.65 s before the stop, if no neighbour was in touch meanwhile.
- **A machine that fails or is cut off just after a pause that stopped its clock [can make the news of a rank's earlier stop late](bugs/membership/echo-after-a-stopped-clock-hides-a-stop.md),** by up to the length of that pause.
- **Stopped clocks can hide the order of two starts of one machine** that knew nothing of each other. Each machine then [stays with the start that it met first](bugs/launch/stopped-clocks-split-a-job-between-two-starts.md), until the machine is started once more.
- **Machines that have moved need multicast to find each other,** if every agent that knew both has died. Without it, `--rejoin` one through the other. IPv6 multicast is untested.
- **A rank that leaves and only then fails is known as a leaver until its machine says more.** If a cut begins between the leave and the process's exit, peers beyond it are not told of the successor until it heals. [The journal](bugs/links/cut-hides-a-leavers-successor.md) says why this stays.
- **A machine that restarts after another has died [may believe old hearsay of a leave there](bugs/leaving/old-hearsay-of-a-leave-hides-a-successor.md),** and is then not told that the leaver's successor is lost.
- **A machine that had no link to a leaver may report it lost** if it is cut off before the news comes. With more than 64 machines that news comes only when the leaver's neighbours miss its machine. [The journal](bugs/links/leaver-reported-lost-behind-an-earlier-cut.md) says why this stays.
- **Through the provider, a receive from any source [fails once for an idle peer that has closed unannounced](bugs/provider/provider-wildcard-fails-for-a-peer-that-closed-unannounced.md),** if their hosts never had a link and that peer's agent has ended.
- **Under `srun`, [a join waits for a node whose tasks have all ended before theirs](bugs/launch/join-hangs-under-srun-when-a-task-ends-first.md),** until Slurm ends the step.
- **A broken group can name a member that has left,** instead of the lost one, if [the leaver's word of the culprit](bugs/collectives/collective-blames-a-leaver-whose-farewell-is-slow.md) went with its agent before the two machines had a link, or if it left with the farewells of over 256 groups unfinished.
- **Very long links break the promise.** From a round trip of 400 ms, [a path that drops large packets](bugs/links/black-hole-on-a-very-long-link-gives-late-errors.md) gives late errors, and [a paused member](bugs/collectives/paused-member-blames-a-sound-one-on-a-very-long-link.md) may blame a sound one. Past 500 ms, [a harmless cut](bugs/links/harmless-cut-loses-a-peer-on-a-very-long-link.md) can lose a peer. From about 80 ms, so can [cuts in a row](bugs/links/harmless-cuts-in-a-row-lose-a-peer-on-a-long-link.md).
- **So do very slow ones.** At a few Mbit/s, [dozens of senders to one port](bugs/membership/incast-on-a-slow-port-loses-live-senders.md) can lose one. At some hundreds of kbit/s, [a stopped rank's errors](bugs/links/stopped-ranks-error-is-late-on-a-very-slow-link.md) can be late.
- **Very poor links [can be given up](bugs/links/very-slow-link-loses-its-lease.md):** under 64 kbit/s, or a slow one whose queue holds 2 s or more, or 20% loss. A path that ends every lane before a slice is whole gives its error only after eight tries and 15 s more.
- **An agent needs a descriptor for each machine that it talks to,** and loses peers without, after a warning that names `ulimit -n`. With too few for lanes it [only gets slower](bugs/progress/blocks-stall-or-fail-for-want-of-lanes.md).
- **A machine that has lost many others pings each only about every 3.2 s,** so behind further cuts its reunions can take several times that.
- **Some costs still grow with the job,** and 4,000 MPI ranks barely start on one host of 32 cores.
- **A hopelessly overloaded host loses live machines.** That happened with [250 machines on three cores](bugs/launch/ctrl-z-kills-a-job-of-many-machines.md), and with 4,000 ranks on eight. With 720 ranks on six cores, one run of two collapsed after a cut†. Ten returning machines on one core stall for over a second.

deadline.md says how the promise is measured. All of these cost time, and none changes an answer.

**In the data path.** `make faults` ends with the status 3 for the first three.

| Case | How late |
|---|---|
| Piles at the cap on envelopes, while 9 ranks and 3 agents [wait for 4 cores](bugs/matching/receive-past-the-envelope-cap-is-late.md) that other work shares (`piles-at-6000`, `piles-with-long-lines`) | 35 to 578 of over 500,000 transfers in a job, up to 2.9. Not measured on idle cores |
| 12 ranks and 4 agents [at full load](bugs/progress/transfers-are-late-at-full-load.md) on 6 cores (`overload`) | 366 of 95,000 transfers in 25 s, up to 3.6 |
| Buffer-only sends of 16 MB within a machine, and a job's first 200 ms | 3 transfers, up to 1.25† |
| 100,000 messages of 2 KB each way between two machines, posted at once | They took 385 to 470 ms† |
| Larkspur's burst of 24,000 halos from each machine on loopback, where [the agents are slower than the link](bugs/progress/fetched-halos-wait-for-a-porter-each.md) | The last took 221 to 286 ms† on a busy host, with a bound of about 100 |
| The small messages of `orrery bench deadline`'s case `stream`, on loopback with no spare core | 14 in one run, up to 1.22 |
| A local block of 256 MB with no spare core, on a Xeon | Up to 1.06† |
| A host with a tenth of a core for each machine | Blocks take over 1 s, and on a slow link halos 200 ms† |
| Transfers whose connection is reset | Three round trips for each reset, and 50 ms for each dial that fails after the fourth in a row |
| A receive past the cap on envelopes, [behind 400,000 idle ones](bugs/matching/receive-past-the-cap-waits-for-idle-receives.md) | Over 130 ms at 1 Gbit/s |
| Messages beside the first `MPI_Cancel` [amid a million unmatched sends](bugs/mpi/mpi-cancel-amid-a-million-sends-delays-other-ranks.md) | Some hundreds of milliseconds, once |
| Small messages [beside blocks for other machines](bugs/progress/burst-in-the-stream-is-late-beside-blocks.md), with sockets of 16 KB | 2.1, in the simulation |

**On long or slow links**

| Case | How late |
|---|---|
| `stream` on `long-haul` with no spare core, in its first moments | About half of the runs, up to 1.85† |
| A block on a long link, when another rank of its machine restarts while a slice of its write is landing, so that the lanes are dialled again | 1.15 in the simulation, when every such restart did that |
| Halos while [many machines exchange bursts with one](bugs/progress/halo-waits-behind-many-machines-on-long-links.md), with a round trip of over 4 ms | 3.4 with 499 machines at 1 Gbit/s, in the simulation |
| A small message [behind a payload of up to 64 KB](bugs/progress/halo-waits-for-a-payload-on-a-slow-link.md), at a few Mbit/s or less | 1 s at 1 Mbit/s |
| The first transfer after a cut, [behind an acknowledgement in TCP's back-off](bugs/progress/transfer-waits-for-a-back-off-that-nobody-timed.md), also after [harmless cuts on a long link](bugs/progress/transfer-waits-for-a-back-off-on-a-long-link.md) | About 1 s, in the simulation |
| A lane that was dialled during a cut, and is still in TCP's back-off | 1 s, in one harsh seed† |
| A match past the cap on envelopes on a link of 100 ms, which [can take three round trips](bugs/matching/receive-past-the-envelope-cap-is-late.md) | Read from the code |
| Any lost packet, on a kernel before Linux 6.15 | 200 ms |
| Real machines joined by tunnels | 17 of 94 runs missed† |

## From architecture.md

| Part | Decides |
|---|---|
| `Sender` | When a send or one-sided operation goes out, and when it has succeeded. |
| `Selector` | Which protocol a message is proposed under. |
| `Receiver`, `Admission` | Whether an envelope and its payload are passed on to the rank, by that rank's credit. |
| `PairBroker` | Which pairs of this machine get a ring, how large, and when it is taken back. |
| `DirectBroker` | Which pairs of two machines get a connection, which copy of a repeated message counts, and what is fenced. |
| `Rendezvous`, `Tickets` | Whether a send that the rank has matched or dropped is still waiting. |
| `HeldLine`, `BackpressureGate` | What a sender may still send to a rank at its cap, using `Backlog` and `StandingSearches`. |
| `Backpressure` | When that sender may start over. |
| `Collector`, `CollectionWindow` | When a payload that stayed behind only to let others pass is fetched without a receive. |
| `FairQueue` | Which access or fetch is next: the one that would end first if all shared the link. |
| `CommandBatch`, `BatchLimit` | How many of one rank's commands, or of one stream's frames, are taken in a round: about 1 ms of them at most. |
| `CopyQueue` | Which copies to and from a rank's memory the host makes next. Each rank has one batch in flight, and its peers take turns. |
| `WithheldReports` | Which reports wait for a store that has begun, because they tell of its origin's end. |
| `Puller`, `IngressScheduler` | Which slice to fetch next, and how many bytes may be in flight. |
| `Responder` | The answer to a fetch. |
| `AccessResponder` | The answer to a read, write or atomic. |
| `AnswerQueue` | When a fetched payload is written into the control stream. |
| `EgressScheduler` | Which of the slices that have been asked for leaves next, and whom to probe when slice ACKs are overdue. |
| `FairShare`, `CongestionWindow` | How each direction of the machine's port is shared, and how long a window is. |
| `HostLoad` | Whether delay comes from waiting for a core, so that the windows should shrink less. |
| `Regions`, `PinCache` | What a key allows, and what counts as registered. |
| `Links`, `Detector` | When a connection is replaced, and when a machine is lost. |
| `PingLimiter`, `LivenessGossip`, `LocalHealth` | Which ping may go now, when hearsay takes its place, and how much longer an agent that is behind waits for a pong. |
| `IncarnationOrder`, `SeatDispute`, `SeatBounds`, `Termination` | Which agent has a place in the job, and when the job is over. Like the `Detector`, they speak through the `HeartbeatWriter`. |
| `Resolver` | Which endpoint an address names, whether it is history, and how long operations wait for a start that has not been met. |
| `Sweeper` | When nobody has the name of another job's machine any more, so that a later one can get it. |
| `Ledger` | Nothing: it keeps [what a successor of the agent must know](the-ledger.md). |
| `RankLifecycle`, `PeerFailures` | What the death, stop or return of an endpoint means, here and elsewhere. |
| `Quarantines`, `Standings` | Which peers each endpoint has lost, and what its matcher is told of them. |

`core::Matcher` is the part of the core that runs in each rank, and asks its `MatcherHost` for what it wants done. It hears of messages and losses late, but in the agent's order, and the agent never waits for it ([why](matching-in-the-rank.md)).

| Part | Decides |
|---|---|
| `Matcher`, `Arrivals` | Which receive gets which message, using `PostedQueue` and `UnexpectedQueue`. |
| `Deliveries`, `Stalls` | Whether the host copies the payload or the agent fetches it, and what waits for a slow copy. |
| `KeptMessages`, `Credits` | When credit returns to the agent. |
| `Claims`, `WaitingSends` | What becomes of a message that is claimed, collected or recalled. |
| `PeerNews`, `ContextIndex` | Nothing: they apply the agent's news to [the contexts that it concerns](bugs/matching/news-walks-every-context.md). |
| `Searcher` | What a held sender is told of the receives, which of them may take its picks, and when their cancels take effect. |

Where a part is a state machine, its header draws that, abort paths included.

### A message's way

The `Selector` draws the line between small and large: between 8 and 256 KB, by the link's round trip, rate and load. `orrery explain`
prints it.

**Small.** `send` copies the payload into the rank's **send pool**, which the agent maps too, and writes a command into the rank's ring. A
fault guard turns a bad buffer into an error: it is a handler for SIGSEGV and SIGBUS that knows the library's copy routine. So there is no system call unless the agent sleeps. The agent appends an envelope to the stream for the target's machine. All that it
has appended in one round, from any rank, leaves in one `send`. The other agent writes the message
into the receiver's ring, and the stream's acknowledgement completes the send. A rank that is looking matches it and copies the payload from there. For one that isn't, the agent wakes the progress thread after
4 ms, which does the same. That thread also gets any payload of over 8 KB whose buffer has a page that is not in memory, so that no application thread waits for one.

Envelopes keep their order, so a payload in a backlog would delay all that follows. One that would make others late [stays behind](bugs/progress/halo-waits-behind-small-messages.md),
and the other agent fetches it with or without a receive. None does while TCP has delivered all of a wide window, or all that it was given at 4 Gbit/s or more, since the agents are then the slow part, and a fetch would add to their work. Nor does any in a burst of halos that leave at the pace that promise 5 allows, which is one every 2 us.

**Large.** The envelope goes alone, as a request to send, and is matched like any other. If a receive may be waiting for it and no thread is looking, the progress thread is woken within 0.2 ms. The matcher then has its agent fetch
slices, which copy workers carry on bulk lanes. A slice is **pulled** if both ends can register it within the pin budget, and
is **pipelined** through the agents' buffers if not, so a transfer never waits for a pin. A pull between two buffers from
Orrery's allocator goes straight from one to the socket and into the other. A pull of ordinary memory
is left to the ranks' couriers. All else is staged in a worker's buffer.

Transfers take turns slice by slice, within a window for each source and one for the whole machine. Both follow the delay that
slices meet. The sending machine has such a window for its port too. A window that its link has lately carried in 8 ms may meet 30 ms of delay, as the rest is spent waiting for cores. The windows keep a block from building a queue in front of halos and reads.

**Unexpected.** A payload with no receive is kept by the rank, within its budget. Past that, the agent passes on the envelope and
declines the payload, which the sender still has, and fetches it after the match. Past the cap on envelopes, they too stay with
the sender, who [looks among them](bugs/matching/receive-past-the-envelope-cap-is-late.md) for what any receive waits for. The stream is read to its end in every case.

**One-sided.** A small read, write or atomic is one frame and its answer. A large read is fetched like a large message, and a
large write is fetched by its target. The target's rank takes no part.

**Strided.** The library gives a strided or listed buffer a **packed address**, a range that no memory has, and posts an ordinary operation with that. Only the code that copies bytes looks up the layout.
Couriers hand long blocks straight to the kernel, and pack short ones 256 KB at a time. If they are absent or late, the agent copies block by block ([why](strided-buffers.md)).

**Within a machine** all of this is the same, except that the engine reads its own stream back and a lane is a copy. A small message
skips the stream if nothing is in front of it, and a busy pair skips the agent.

## Figures that stood among the limits

- in a burst of tens of thousands of small messages, on a link that is faster than the agents, such as loopback, where an older version took 221 to 286 ms for Larkspur's halos on a busy host, against a bound of about 100;
- on real machines joined by tunnels, where 17 of 94 runs of an older version missed the bound, and none has been made since;
- A `send` on a [direct connection](../docs/data-path.md#direct-connections) takes about twice as long as a `send_buffered`, as its acknowledgement is a packet of its own. To a receiver that has just begun to compute, it takes 0.5 ms.
- [results.md](../docs/results.md) has the figures. Bursts of reads and writes of 4 to 32 KB on an `Allocation` take about 1.4 times as long between machines as at commit 895818f, mostly because of the checksum. Within a machine, such writes take about 1.25 times as long.
- An alltoall of 64 KB between machines takes 1.6 to 2.2 times as long as on Open MPI. The threads of a rank share one lock, so four pairs of threads pass a fifth as many messages as four pairs of ranks. Where a host holds cores back, a stencil on full machines [can take many times as long](the-progress-threads-ticks.md#measurements).
