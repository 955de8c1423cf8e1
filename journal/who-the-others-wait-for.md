# Who the others wait for

On 500 machines [the step was its tail](where-the-time-goes.md), and finding the machines behind that took a patched benchmark. A real program has no steps that Orrery knows of, and a trace is too dear to leave on.
So each agent now measures its machine all the time (`agent/insight/pace_meter`), and one function without I/O compares the machines (`core/laggards/laggards`). `orrery status` prints its verdict.
[A team that replaces slow machines](replacing-slow-machines.md) uses the same function, so the worst mistake is to call more work a fault of the machine.

## The design

**Who.** A rank that holds the others up waits less than they do. Its main thread adds up its waits in shared memory, at two readings of the clock for each. Rates fade with a time constant of 4 s.

**Why.** Losses are taken as shares of a rank's working time, less those of the typical rank. They are the cause only if they explain half of its lag, and otherwise it has more work.

| To tell stolen time | What was wrong with it alone |
|---|---|
| The scheduler's count of time in the queue | A waiting rank yields to the agent, and a rank with more traffic makes way for its own couriers. Both count. |
| The machine's busy time, less the job's CPU time | It doesn't say on which core, and programs of idle priority count though they take nothing. |
| Wall time less CPU time, outside waits | A rank that sleeps or writes a file looks robbed. It also needs the CPU clock around waits, which is a system call, so only 250 waits a second are sampled. |
| The hypervisor's count | It misses other programs. |

So the third is the estimate, the first two bound it from above, and the fourth from below. These faults were argued. The ones below were seen.

**Links.** The agent times the slices from each machine, and looks at each tick whether a control stream has 32 KB unacknowledged. A machine is named for a low rate while its links are busy, and not for their being busy.

## Wrong guesses

These showed on a host whose hypervisor took 10 to 40% of every core, which made it a hard test.

| Guess | What happened | Now |
|---|---|---|
| A laggard waits at most 60% as long as the typical rank. | With 40% more work, ranks waited 30% against 43, and nobody was named. | A tenth of the time is enough. More work, which has no other evidence, also needs a quarter of the typical wait. |
| Failed tests that follow quickly, counted 16 at a time, are waiting. | A rank in a loop of `MPI_Testall` lends its core within the tests. It showed 45% waiting against 66, and 40% stolen against 13. | Tests in a streak are timed like waits. It shows 66 against 66. |
| The sample of waits is fair. | In steps of 50 us it gave no stolen time where the hypervisor counted 24%. A stall earns samples, which the short waits after it spend. | The hypervisor's count is the floor. |
| The heartbeats know the round trip. | They had 0.5 ms on loopback, and a calm job was said to wait for the network. | The least of those and the messages' counts. |
| Of a link's two ends, the shorter round trip is right. | One end had 1.1 ms on a link of 2, and once the link was not named. | The longer counts. |

## Staged causes

Each job ran three times on 8 cores of a quiet 32-core EPYC virtual machine, beside three others, and was asked once, after 10 s. "Steps" is an MPI program that computes, sends to all and makes an allreduce.
A real-time thread took the cores in slices of 1 ms. Interrupts were packets between two namespaces, steered to one core. Links were shaped between namespaces.

| Staged | Verdicts, of those runs |
|---|---|
| A quarter of one core taken: Larkspur, and steps of 5 ms and 50 us | That rank and `stolen_time`, 9 of 9, with shares of 21 to 26% |
| 60% of one machine of two taken | The right ranks, but **`more_work`, 3 of 3** |
| Interrupts on one core | That rank and `interrupts`, 3 of 3 |
| 1.4 to 2 times the work on one rank or machine, also in loops of tests, and with a quarter of every core taken | Those ranks and `more_work`, 12 of 12. Two runs named another rank too, with a lag of 10%. |
| One machine of four (Larkspur) or three (steps) at 500 Mbit/s | That machine and `link`, 5 of 6. One named nobody. |
| Two machines with 1 Gbit/s, or 2 ms, between them | `network`, 6 of 6 |
| One machine at 100 Mbit/s, with halos of 16 KB | **Nobody, 3 of 3** |
| Nothing, in seven kinds of job, one with hot ranks | Nobody, 17 of 21. **Four named `more_work`,** with lags of 10, 10, 12 and 20%. |

No run blamed a machine that was sound. Two changes followed. The median loss of eight ranks, half of them robbed, had been a robbed one's, and is now taken from the sound side.
And more work now needs a lag of 15%, a figure chosen from these very runs, which leaves one of the four. Those ranks did wait less, probably on cores whose other thread was busy. The series was not repeated after that. In one run each on a busy host, the robbed machine then had `stolen_time`, and one with more work `more_work`.

## The cost

| Three alternating runs on that machine | Without | With |
|---|---|---|
| The full step, ms | 500, 493, 493 | 488, 554, 486 |
| The short step, ms | 14.3, 14.3, 14.4 | 14.0, 15.7, 14.3 |
| A stencil's step, us | 223, 170, 165 | 158, 204, 172 |
| One way, between machines, us | 10.5, 10.0, 8.3 | 8.6, 10.6, 8.3 |
| One way, within a machine, us | 0.29, 0.39, 0.29 | 0.47, 0.37, 0.28 |
| The agent of 8 sleeping ranks, % of a core | 2.36, 2.38, 2.29 | 2.43, 2.42, 2.47 |

The medians of the Larkspur steps show no cost, but the runs differ by far more than 1%. Only the last row resolves one, of about 0.1% of a core.

## What it can't see

- **A slow link under messages that skip the agents.** With halos of 16 KB on direct connections and one machine at 100 Mbit/s, nobody was named. The sends that a rank keeps don't tell a slow link from a late receiver.
  The kernel's delivery rate for those sockets might, and was not tried.
- **A slower core** looks like more work. It would take a probe of fixed work.
- **A fault that most ranks share** is the typical state.
- **Stolen time at a machine whose ranks sleep,** unless the hypervisor counts it. That rule has only a unit test, since a hypervisor can't be staged here.

## The thresholds of `orrery status`

[The manual](../docs/inspecting.md) leaves these details out. They still hold.

A rank is named if it waits less than the typical rank by a tenth of the time. What slows all ranks alike, or most of them, accuses nobody.

| `cause` | Evidence |
|---|---|
| `stolen_time` | A hypervisor, or processes that are not the job's, explain half of the rank's lag. Or the host takes a quarter more of a machine's time than of the typical machine's. |
| `interrupts` | Those on the rank's core explain half of its lag. |
| `more_work` | Neither does, and the lag is 15% of the time or more. A slower core, and time spent on a disk or asleep, look the same. |
| `link` | The machine's ranks wait for transfers that move at under a third of the typical rate, or for round trips that are three times as long. It takes three machines to tell. |
| `network` | No machine stands out, but a link holds ranks up for 40% of the time. |

With `--json` these are the list `laggards`, whose `fault_of_machine` is false for `more_work` and `network`. Each of `ranks` has its share of `waiting`, and those of its other time that were `stolen` or went to `interrupts`.

Only a process's main thread is measured, in blocking calls and in loops of tests. A link's rate is seen only in what passes through the agents, and not on [direct connections](../docs/data-path.md).
