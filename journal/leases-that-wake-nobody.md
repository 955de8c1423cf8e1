# Leases that wake nobody

**The problem.** An agent that has talked to 499 machines keeps 499 leases, which may cost 2% of a core. [Fewer datagrams](on-real-machines.md#leases) had
brought that to 2.1% on one host and 3.2% on another. The promises leave no room to renew less often, so each datagram had to become cheaper.

## Where it went

A profile of 500 agents at rest, as shares of their time:

| | |
|---|---:|
| Waking the receiver, from inside the sender's `sendmsg` | 32% |
| Going to sleep and coming back | 19% |
| The rest of sending | 20% |
| Receiving | 7% |
| Checking proofs | 3% |
| The tick's walks over all machines | about 5% |

So half was waking, and a cheaper proof or cleverer walks, which had been the other guesses, could gain little.

## Options

The figures are for 250 machines of one rank on 8 cores of a busy host, in three runs that took turns.

| | Wakings a second | % of a core | |
|---|---|---|---|
| As it was | 251, 263, 261 | 0.89, 1.04, 0.93 | |
| Read all datagrams only every 10 ms | 99, 99, 99 | 0.62, 0.58, 0.53 | A probe of three lines, not kept. Every first contact and every hop of the news would wait, and each round trip would need the kernel's timestamps and the echo's time in the socket. |
| **Let only routine renewals wait,** measuring the round trip every 8 s | 119, 109, 94 | 0.72, 0.64, 0.59 | Chosen, with 16 s. |
| The same, every 32 s | 112, 104, 65 | 0.66, 0.61, 0.58 | |
| Have all machines tick together, so that challenges arrive in bursts | | | Not built. It would work best on one host, with its one clock, and so flatter the benchmark. |
| Let the neighbours' renewals wait too | | | Not built. By arithmetic they are about half of the wakings that are left, but all of a small job's leases, and the news is timed by them. |

The probe was a little cheaper, but it slows what is urgent to save on what isn't. Only the sender knows which is which.

## How it works

A beat can be marked `unhurried`. A second socket shares the agent's port, and four instructions of classic BPF have the kernel steer marked beats to it
(`SO_REUSEPORT`). Nobody waits on that socket: the tick reads it. There is no new port to open in a firewall, and no privilege is needed. If the kernel refuses,
marked beats arrive with the rest, and cost what they used to.

Once a link beyond the neighbours has sent nothing for a second, one of its ends sends an unhurried challenge three ticks before the lease is due. The usual
three datagrams then renew both ends. **The lease doesn't count that challenge.** If no echo comes, it falls due when it always did, and is challenged, suspected
and given up on the old schedule. So no deadline or slack had to be reckoned again. The price is a renewal every 0.85 s instead of every second.

An echo that has waited for a tick says nothing of the round trip. So a link in use is renewed as before, and an idle one is left to fall due once in 16 s.

**Two ticks ahead was too few.** It did well with real agents, whose ticks are scattered. The simulated ones tick together, so that each hop takes a whole tick, and
every lease fell due just before its echo was read: 6.6 datagrams a second, and no waking saved. Real machines would do the same whenever their ticks lay within a
latency of each other.

## Results

`orrery bench all-to-all --machines 500 --bind none`, with the builds taking turns:

| % of a core | Before (732ab8b) | After |
|---|---|---|
| 32 cores (Xeon), shared | 2.18 | 1.11, 1.15 |
| 32 cores (EPYC), idle | 3.33, 3.25, 3.17, 3.30 | 1.51, 1.42, 1.49, 1.43 |
| Another of those, with the round trip measured every 8 s | 3.17, 3.24, 3.18, 3.17, 3.20 | 1.70, 1.61, 1.60, 1.72, 1.69 |
| A third, whose host withheld about a third of the cores' time | no figure: all four runs lost machines | the same |

The first row is at 9ec7aac. The others had this change alone on top of 732ab8b. In the last, ranks found their own agents silent for a whole lease, [as on any starved host](false-losses-on-a-busy-host.md).

## What is left

- A link that carries something every second costs what it did.
- An idle link's round trip may be 16 s old when it is next used.
- Most of the rest is the kernel's work on about 900 datagrams a second each way.

The change also reshuffled the simulation's seeds, and seed 7771 then found an older bug. A write had failed because its target was stopped, but a slice of it was
still on a lane, and landed after the target had resumed. The agent now drops such lanes before it says that the rank is back.
