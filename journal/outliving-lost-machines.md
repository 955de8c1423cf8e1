# Outliving lost machines

Recovery used to be the user's job. Written by hand it took about 80 lines and survived kills, but after a pause of 6 s the job split in two and both halves
finished with the status 0. A rank that waited for a neighbour which had gone into recovery got no error, and the launcher exited with 1 after a successful recovery.
[docs/recovery.md](../docs/recovery.md) describes what replaces that. The core of the design (Paxos between views, and the rule for the base) had been model-checked with three and four
members. The tree, spares, cuts and liveness had not. Unless a figure is given, the choices below were argued and not measured.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How does a team begin? | View 0 is known to all: the first process of each rank, with no slots. View 1 is chosen by Paxos like any other. | A founding round that collects every rank's token. It needs every rank, hangs if the founder dies, and lets a job whose ranks were all restarted begin again at step 0 without a word. |
| How are newcomers found? | The prepare goes to every rank of the job, and non-members answer without a vote. | Announcements. A newcomer that can send but not hear would be admitted, break the view, and announce itself again for ever. |
| How does a request get past dead relays and cuts? | Only the leader retries, directly and through a random member that has answered. Relays keep nothing but a merge buffer. | Each parent adopts its grandchildren and retries through siblings. That is the same logic at every level, with state to clear. |
| How does a revocation spread? | Up a tree to the leader, whose prepare revokes. That is one message a member. | A flood, at 2 log n messages a member, most of them over links that nothing else needs. The end of a team is flooded, since no leader may be left to repeat it. |
| How are checkpoints confirmed? | Up and down a fixed tree. Any loss in it revokes the view anyway. | Sweeps, which would have to poll. |
| How do shards travel? | On the view's own endpoint, with no retries. Leaving it clears everything. | On the job's endpoint. A loss between a request and its answer leaves a send or a receive there for ever, with its buffer. Remote reads would count against the budget for pinned memory. |
| Who checks the budget? | The owner, against its share at its busiest holder. | The holder. Its refusal would need an agreement of its own to drop one checkpoint and keep the one before. |
| What is `finish`? | An empty checkpoint marked as the last, copied like any other. | A flag in the promises. All survivors could have finished while the lost rank had not. |
| When are returners admitted? | Just after a confirmation, and half as often each time that changes nothing. | At once, which loses a whole interval of work. Or at the next failure, by when the quorum may be gone. |
| How does the team's thread wait? | It sleeps 10 ms between polls, and 1 ms while there is work. | In the library's wait, which spins for 20 ms on the application's core. |
| How does the launcher learn of the end? | Through a pipe that it names by its path in /proc. | An inherited descriptor, which wrappers close. An exit status can't tell a spare that was cut off from a failed job. |

## What the simulation found

1. **A view can name a process that is already dead and replaced.** It made its promise and was killed, and every failure detector reported the loss and the return before the
   view began. Nobody had cause to revoke, and the view waited for ever: 18 of the first 1,000 seeds. A newcomer's hello now carries its token.
2. **A shard of the base could come twice,** and stay as a third checkpoint, if it first landed just after its receiver's promise. That was 1 of 200,000 seeds.
3. **The checker was wrong once.** It took the latest view that anybody had entered as the one whose quorum counts. If all who learnt of a view are lost, it must be
   chosen again by the view before, whose quorum may be gone (3 of 20,000 seeds). No protocol could do better, and the contract says so.
4. **One planted shortcut went unnoticed at first.** Becoming ready after a promise needs a shard that lands after a revocation, which the simulated network never delivered.

The seven shortcuts of `tests/team/sim/Shortcuts.cmake`, with the first seed of up to 8 machines that showed each one's symptom when they were planted:

| Shortcut | Seed | Symptom |
|---|---|---|
| A restarted member votes | 14 | Two successors of one view |
| Any half is a quorum | 27 | The same |
| Earlier ballots are ignored | 171 | The same |
| Ready after a promise | 2,121 | A view starts before a confirmed step |
| The base is the newest checkpoint known to be confirmed | 338 | The same |
| One version only | 6 | The team stops though too few were lost to excuse it |
| Copies are dropped when a view starts | 1,375 | The same |

## Paths that keep failing

The first version barred one end of a cut only while a member still suspected the other. With one direction dropping packets of over 1,000 bytes, the link seemed sound again a moment after each failure: a real job of
four machines went through eight generations in 22 s, and took the barred machine back each time. `FlapDamper` now remembers a peer's second loss, and the same job needs three generations. The simulation, given such cuts, then showed two more faults:

- A team that could not do without the machine tried for ever. It now stops with `too_few_members`.
- If two paths were distrusted and no view avoided both, the leader ignored both, though one had mended. Every generation then broke for two to three minutes (seeds 1034131, 1091489 and 1145919).
  The first cure, be683932, tried next without the paths that had failed in the last 10 s. That can't tell two paths apart that have both failed within that time. A promise now gives each failure's age,
  and the leader halves its limit on that age until it finds a view. The plan `two-failing-paths` runs this with real processes.
- It also held two unrelated losses against a machine, so that [a team stayed shrunk](bugs/membership/team-stays-shrunk-after-a-pause.md).

## A second reading of the simulation's checks

The rule that the quorum is of the last view that a survivor has learnt is sound, and has not changed since its first commit. But the checker was looser than the contract in three other ways.
A lasting cut between two machines excused a stop if the team could not do without *one* of its ends, where the contract asks for *neither*. Such a cut could also excuse a rank that never heard of the end.
And nothing checked that a team becomes whole again, so a protocol that dropped live members would have shrunk its own quorum and been excused. With those closed, and with an eighth of the teams working on for 70 s, it found:

| Symptom | How often | Cause | Cure |
|---|---|---|---|
| `too_few_members` under a lasting cut | 3 of 8,000 seeds | The cover barred the larger of the two machines. | It weighs machines by their processes, and the planner also tries the other ends. |
| `no_quorum` under a one-way cut that seems to mend | 2 of 8,000 | The deaf side stood for leader at each piece of news, and outbid the side with the quorum. | A member that lacked a quorum keeps its back-off until it reaches more members. |
| The same, after that cure | 2 of 75,000 | Two deaf ranks of one machine followed each other, which ended each one's back-off. | Following a leader doesn't shorten it either. |
| A member stays out for 30 s or more | 1 of 18,000 | It had been left out behind a cut, and slept in its back-off. The first guess, that it only missed the news of the return, was wrong. | After 5 s a revoked member says hello like a bystander. |
| A member stays out for good | 2 of 75,000 | It had been left out without noticing any loss, and waited in its old view. | The first participant greets the ranks that are no members. |

Real processes showed two more. Under a cut between the first participant and an idle member, eight generations in 12 s changed nothing, since that member looked dead. Their back-off then delayed the real repair.
Only a loss since a process's last promise now asks for one. And an agent that had used up its restarts stopped the whole job, though the team could do without its machine.
Reading the planner showed that a team which a passing cut had left short of a copy, but not of a slot, never took that machine back.

## Agreeing on bits, and telling `orrery status`

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How does `agree` work? | An allreduce, a note of its result for the next promise, and a barrier. After a failure, the next view holds the oldest result that an answering slot has noted. | A checkpoint of 8 bytes, which would displace the real one. One phase, in which a rank that is then cut off could succeed alone. |
| How does `orrery status` learn of recoveries? | One process keeps a few receives posted whose tags and masks are the figures. | A file of the launcher's, which another host can't read and mpirun doesn't make. A new command to the agent, which would bring teams into the core and the wire. |

The command now also hides the 32 wildcards that each process keeps posted for the team's own messages.

## The sweeps

`simulate_team --first 1000000 --seeds 210000` has 1,988 teams of 41 to 500 machines, and 542,288 views. No promise of safety was broken. In 29% of the seeds the faults went beyond the promises, and the team
stopped with cause. Seeds 1 to 20 with `--machines 5000` all passed.

On the protocol of 04493d6a, 210,000 seeds from 2,000,000 on, with 1,958 teams of over 40 machines and 541,034 views, had no violation. Nor had the seeds 101 to 121 with `--machines 5000`.

**Seed 1092102 is reported as too slow.** A path keeps failing for good, and the team can do without neither end, so the contract would let it stop. It gets a checkpoint through every 45 s instead, and finishes.
The checker's limit on time [no longer applies to such a team](restoring-the-simulations-checks.md#rules-that-were-wrong).

## What saving costs

`orrery bench recovery --machines 3 --ranks-per-machine 1 --cores-per-machine 1 --steps 20`, with 64 MB a rank in three copies, on four cores of a host whose load average was over 100. The two versions ran alternately.
Commit 001be928 spreads a save's copies over a third of the time between saves, and the other lets two pieces of 2 MB be on their way at any time.

| | Two pieces at a time | Spread |
|---|---|---|
| Added to the mean step | 5.0%, -4.5%, 9.1% | -8.6%, 8.5%, 7.2% |
| With what is added between steps | 16.9%, 2.5%, 18.3% | -0.5%, 20.2%, 14.8% |
| Slowest step without saving, ms | 875, 881, 864 | 1,191, 791, 1,874 |
| Slowest step with saving, ms | 1,332, 943, 2,310 | 958, 945, 2,451 |
| From the fault to the error, s | 3.42, 3.14, 3.47 | 3.27, 3.15, 3.30 |
| From the error to the next step, s | 1.13, 1.06, 1.12 | 1.13, 0.95, 1.13 |
| From the fault to the next step, s | 4.20, 4.20, 4.58 | 4.36, 4.09, 4.27 |

The load drowns any difference, so these say nothing about the aim of 3%. Spreading was taken out again, since it delays the confirmation for a gain that could not be shown. It [came back](spreading-a-save.md) after runs on a quiet machine.
The time to the next step includes 0.25 s in which the leader waits for the lost ranks to answer through a relay, and the benchmark's making of its buffers. The answer was right in every run.

## What is left

MPI's ULFM calls are not built, and no team of real processes has had more than seven machines.

## The corners of the rules

[The manual](../docs/recovery.md) leaves these details out. They still hold.

- The line counts every rank that has lost its slot since that checkpoint. The time runs from when the loss was noticed until every rank and every copy is in place.
- With a launcher on each machine, one of them prints the line.
- A spare may destroy its `Team`. If it holds copies, or one lost machine would leave the others no quorum, that revokes the generation at once, and waits up to 5 s to vote for the next. Before the first generation, any process waits as long to vote for that. While a working rank keeps asking for its vote, a spare waits on, up to its `patience`.
- `too_few_members`: Fewer than `fewest_slots` processes can all reach each other. Two that have lost each other ten times in a row, for longer than `patience` and with no checkpoint between, count as cut. It takes twenty times if the path works between the losses.
- `no_progress`: Five generations in a row have ended with no fault and no new checkpoint, as when the program itself fails. A lasting cut that a generation avoids is no fault of it. Or the program [keeps crashing](../docs/recovery.md#ranks-that-keep-dying).
- Once the team has ended for any process, the launchers continue the job's stopped processes every 5 s, so that none holds the job up.
- From then on, a rank that has failed four times since it last heard from the team is not started again. A program that has outlived its rank's failed wrapper is killed.

### How it works

A generation is a **view** of the team: its members, their slots, who holds whose copies, and the checkpoint to start from. Each view's successor is chosen by
Paxos among its members, so two sides of a cut can't both have one. A member is a process, not a rank: one that has restarted has forgotten its promises, and votes only in a view that names it.
Of two machines that can't reach each other, or keep losing each other, only one gets slots. A machine that was left idle gets its work back once the path has mended, if the team is short of slots or copies. No copy is given up to avoid a path that works.

One process **speaks** for each machine, so a generation costs [a few messages for each](one-message-for-each-machine.md). Every process still has its own vote.

A checkpoint is **confirmed** once every holder has its shards, and only then is the one before dropped. Machines form disjoint copysets, so a shard is lost only with a whole set.

`src/team/protocol` has these state machines, without I/O. `simulate_team` runs them under faults, replays any run from its seed, and counts their messages with `--costs`.

## The load on a holder

- A process serves at most `copies` ranks, unless the copies can't be kept apart otherwise. Each of just three machines, for one, needs a copy of every shard, however few processes it has left. So leave room, or have a further machine.
- A restore is never refused, so after a shrink it may pass the budget for a while. Checkpoints for which the allocator has no room take ordinary memory.
