# Replacing slow machines

**The problem.** On 500 machines [the step was its tail](where-the-time-goes.md), and leaving out the slowest tenth by hand cut it by 32 to 44%. [The agents could name those machines](who-the-others-wait-for.md), but only to a person.
A team has spares and checkpoints, so it can change machines by itself. The worst mistakes are to replace a machine that only has more work, and to go on changing for no gain.

## Choices

The alternatives were argued, not measured.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How do paces reach a judge? | The agent writes its machine's into the speaker's channel. Speakers send them up the participants' tree once a second, and only while a machine is idle. | With each checkpoint's `Ready`, at no cost in messages. But a program that saves hourly could never be asked to save. |
| How is no step repeated? | The root alerts all slots. Those that have heard wait in their next `save`, and say so in their `Ready`. If all do, the root revokes the view in place of confirming. | Naming the checkpoint in the confirmation before it. All would be sure to hear, but one whole checkpoint later. Now a save that races with the alert is just confirmed. |
| What keeps it safe? | Nothing new: the change is an ordinary view, with a wish in the root's promise. The slow machine stays a member, and keeps its shards until the new holders have theirs. | Handing a slot over within a generation. Its endpoint's address is in every group. |
| What does that `save` return? | `group_broken`, on which every program already calls `next()`. | Success. The program would compute until its next message, and that work would be repeated. |
| How does `wants_save` agree? | Each call starts an allreduce, and returns the result of the one before. | A blocking one, which would put a barrier into programs that have none. |
| How is a spare tried? | While a machine is suspect, the thread that waits in `next()` computes for 60 ms a second, and compares wall and CPU time. | Trials all the time, which cost calm jobs. Or real work as the trial, which is what happens anyway if the trial misleads. |
| And at the start? | Pinned ranks make up to eight trials, and the best counts. A calm start takes 60 ms more. | Unpinned ranks too. On a shared host their trials tell where the kernel has put them, and not what their machine is like. |
| Which copies move? | The two machines change places in the lists of holders. The stand-in is from a rack that keeps the copies apart, if there is one. | Placing all anew, as after a loss. A stand-in from another rack then changes the copysets of the machines after it. That remains the last resort. |

**The rule.** A machine loses a quarter more of its time than the typical one to stolen time, or is named for its link. An idle one loses at most a third of that in its trials. Both hold together for 5 s.
On a host whose jobs share all cores, those exclude each other, as a queued rank would be moved to the core on which the trial ran so well. Interrupts don't count, since they would follow the traffic.
Each change is a strike against both machines, which doubles the 5 s, and the slow one rests for a minute at first. So a fault that follows the work causes at most four changes in 150 s, and then ever fewer.

## Measured

`galaxy 100000 500` ran on three machines of two cores and one spare, on a 32-core EPYC virtual machine, with the four jobs of a round side by side. A real-time thread took 60% of each core of one machine, in slices of 1 ms.

| Seconds, in three rounds | | Against calm |
|---|---|---|
| Calm | 133, 114, 106 | |
| Taken from before the start | 134, 117, 106 | 1.01, 1.02, 1.00 |
| Taken from 5 s on | 149, 121, 114 | 1.13, 1.06, 1.07 |
| Taken, with no spare: four times a run of 125 steps | 367, 324, 302 | 2.8, 2.8, 2.9 |

The aim was 1.25. Each change took 0.04 to 0.05 s, and all digests were those of the calm run.

Two unpinned teams with spares, each with one heavy rank, shared five cores for 110 s with up to six busy loops that came and went. Neither changed a machine.

`simulate_team --slow --costs --machines 500 --ranks 8` has 50 idle machines, and 50 that become slow at once. Its times are those of [the model](one-message-for-each-machine.md), with shards of no size and no computing.

| | Between machines, for each machine |
|---|---|
| Calm | 3.2 messages and 750 B a second. The reports are one of those, and the rest are checkpoints and the spares' hellos. |
| Under suspicion, for 13 s | 4.4 messages and 860 B a second |
| The change of all 50 | 9.4 messages, as for any generation. It takes 26 ms from the last slot's pause, and moves the 1,200 copies that those machines held. |

[A real job of that size](the-tail-on-real-machines.md#replacing-slow-machines) missed both the pause of 1 s and the step of two thirds. A real generation also has each slot introduce all others to its agent, which the model leaves out.

## What failed

- **Pauses that kept failing.** A program may have one rank wait for another between their saves, so a pause ends after half of the patience. At first that only counted as a strike, and the simulation's program of that kind lost three pauses in a minute of work. The next is now tried after ten times the patience.
  And each slot had its own limit, so nine ranks that saved in turn waited it out one after another. The first to give up now ends the pause for all.
- **Two idle machines hid a slow link.** Their links counted towards the typical rate, and made the slow one typical. The fault plan `slow-link` found it, and `orrery status` had the same fault.
- **A link's share understates its cost.** A machine at 200 Mbit/s made steps 3.6 times as long, with shares of 25 to 33%, as its links were used in turn. So a machine that is named for its link always counts as worth a change.

Of 20,000 seeds of `--slow --most-machines 20`, one has a violation. That is 302194, which has no change: it crawls over a path that keeps failing, [as others have](one-message-for-each-machine.md#safety).

## What it can't see

- **Slower cores** look like more work, and are never replaced. A probe of fixed work would tell, but on an agent's core it would also see an idle core's low clock. No host here can stage either.
- **A slow link under direct connections.** The agents don't see that traffic. Ranks would have to publish their sockets' delivery rates.
- **A trial doesn't try the link,** nor a host that throttles only lasting load. Such a stand-in is found out at work.
- **A state whose copies take over half of the patience** never gets a change.
