# A team's generation costs a few messages for each machine

**The problem.** A team of 128 machines with 8 ranks never formed on eight cores. One of 4 with 192 took 6 to 10 s to recover, and 4,000 ranks on 500 real machines took 6.4 s.
Every rank got the whole view twice, at 100 bytes a rank, down a tree that ignored machines. Whoever had not answered in 100 ms got it again, over new links. And after half a second, more and more members stood for leader.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who votes? | Every process, as before. A speaker only carries requests and answers. | One acceptor for each machine, with its ranks' votes. A rank's death would then cost its whole machine's vote, so jobs would survive less. A speaker that accepts for its neighbours is unsafe, and is now a planted shortcut. The messages between machines would be the same. |
| Which tree? | Fixed blocks of machines, 16 to a level, for sweeps, revocations and confirmations alike. | Even runs of the members, as before. They shift with each loss, so each view needs new links. A binomial tree has links that exist anyway, but nine levels among 500 machines, each with a thread to wake. This was argued. |
| How does a view travel? | Once, in the accept, as its differences. Speakers and acceptors keep the bytes unread. A decide names the ballot, and whoever lacks that proposal asks its speaker. | A compression library, which every rank would have to load. Columns with runs of equal steps take 70 lines, and shorten promises and lists of ranks too. |
| When is a request repeated? | Once no answer has come for half an interval. The first interval is as long as the ballot has taken so far. A phase is renewed for as long as answers come. | A fixed 100 ms and 5 s, under which a slow phase never ends. |
| Who stands for leader? | Speakers, at intervals that grow. The others wait up to 5 s longer, and repeat their word of the revocation. | All members at even intervals. With only the growing intervals, 4 x 192 on an overloaded host still had 12 rivals, of which 11 were no speakers. |
| How does the team's thread wait? | Asleep on the job's endpoint. It polls only while shards are on their way, and ever less often. | Polls every 1 or 10 ms, each of which woke the application too. In a profile of 4 x 128 on an overloaded host, those two threads had 56% of the time. |

## Messages and bytes

These are counted by `simulate_team --costs --machines M --ranks R`, for one lost machine and one spare. The time is a model's: links of 1.6 Gbit/s and 2 ms, an agent that takes 5 us a message and 1 ns a byte, no computing, and shards of no size. 60 ms of it are the wait for the lost ranks.

| Recovery, before and after | Messages between machines | MB between them | MB from the busiest | New links | MB within machines | Modelled ms |
|---|---|---|---|---|---|---|
| 32 x 8 | 997, 272 | 2.7, 0.02 | 1.6, 0.007 | 2, 0 | 9.9, 0.14 | 81, 84 |
| 128 x 8 | 9,249, 1,136 | 179, 0.17 | 11, 0.02 | 85, 0 | 39, 1.1 | 704, 84 |
| 500 x 8 | 39,334, 4,484 | 2,839, 1.6 | 198, 0.09 | 1,121, 0 | 3,169, 10 | 1,539, 94 |
| 4 x 192 | 1,317, 20 | 6.6, 0.002 | 4.5, 0.002 | 0, 0 | 89, 0.7 | 602, 84 |
| 500 x 128, after only | 4,484 | 31 | 1.9 | 0 | 3,900 | 120 |

So a machine costs nine messages, whatever its ranks: one for the revocation, and two each for prepare, accept, decide and the confirmation.
What is left of a view is about a byte for each rank, as an agent numbers its new endpoints in the order in which they come.

The columns by themselves do most of that. Forming 500 x 8, which has no view to differ from, sends 9.1 MB, where it sent 2,943. The differences take that to 1.6.

| CPU ms on a busy host, the least of three | 500 x 8 | 500 x 32 | 500 x 128 |
|---|---|---|---|
| The leader decodes all promises | 3 | 18 | 76 |
| It plans the view | 7 | 60 | 280 |
| It packs the view | 1 | 5 | 15 |
| Each process unpacks it | 1.3 | 6 | 52 |

## Real processes

The host was shared, and up to 30% of its time was stolen. Release 39119017 took 3.9 and 6.1 s for a recovery at 4 x 64, which takes it 0.95 s on a calm host. So only neighbouring runs compare. Each is one run on eight cores, with 64 KB of state a rank.

| Seconds | 39119017 | After |
|---|---|---|
| Forming 32 x 8 | 1.8 | 0.4 |
| Forming 64 x 8 | over 8 | 2.3 |
| Forming 128 x 8 | over 14 | 4.2. Earlier runs of nearly the same code took 4.2, 7.1 and over 20. |
| Recovery at 4 x 64 | 3.9 | 2.2 |
| Recovery at 4 x 128 | | 6.2, and over 10 |
| Recovery at 4 x 192 | | over 11 |

**So the aim of 1 s at 4 x 192 is missed.** In a profile of 4 x 128, most of the time went to the news of losses: each of the lost machine's 384 endpoints was reported to each of 1,152 others, and woke their threads.

## Safety

The votes, the quorum and the rule for the base are unchanged. Two rules are new: a decide stands for any proposal of its ballot or a later one, and a process that is no member keeps a proposal without voting.

`simulate_team --speakers` kills, stops or cuts off a speaker as it sends or is sent each of nine kinds of message. It also requires that a speaker which dies or stops takes nobody else out of the view.
`--duels` has leaders compete, and kills those that are sending an accept or a decide. Four more shortcuts are planted, and all twelve are caught.

- **A dead speaker could have cost its whole machine.** The leader took any member's word that a machine was silent, and one suspect on it counted as that word. With its speaker dead, nobody on the machine answers at first. This was found by reading, and the simulation shows it as `DeadSpeakerSilencesItsMachine`. A promise now says which machines are wholly silent.
- **The ordinary faults seldom reach these rules.** They showed `DecideAdoptsAnyProposal` once in 20,000 seeds. The first `--duels` had only false suspicions and random kills, and were no better. With the aimed kills it shows four times in 1,320.
- **Two shortcuts took thousands of duels to show,** `SpeakerAcceptsForAll` and `NewcomerAccepts`: 17 and 6 s for one violation each. `--acceptors` loses all messages in flight once a view is chosen, and kills those who have accepted it, as far as a quorum remains. It shows each four times, within 18 and 142 seeds.
- **Views came by the thousand in a second,** in about one of 4,000 seeds of two machines, while a member still suspected a neighbour that had restarted. No plan avoids a path within a machine. The loop was old, but a prepare that overtook its decide used to cost 100 ms, and is now kept until the view is known.
  No check noticed: a sweep of seeds just never ended. A leader now waits for such a suspicion to pass, and the checker limits the views in a second.
- **The first `SpeakerAcceptsForAll` was never caught.** It still passed the accept on, so nearly all of its votes came true.

| Seeds with a violation | Before | After |
|---|---|---|
| `--first 1000000 --seeds 80000 --most-machines 100` | 0 | 0 |
| `--machines 2 --first 2000000 --seeds 100000` | 3 | 3 |
| `--recurring --first 1000 --seeds 30000 --most-machines 8` | 3 | 5 |
| `--speakers --first 1000 --seeds 10000 --most-machines 40` | | 0 |

None of them is of safety. Of those that were read, some have fewer machines than copies and lose every holder of a shard, which the checker doesn't excuse (2007241, and 7933 of `--recurring`).
Others need every machine for their copies, and crawl over a path that keeps failing (1817 of `--recurring`, and 11722 before). Both kinds are older than this change, and are open.

## What stands in the way

- **Each slot introduces every other to its agent,** with a command and a record for each. That is 32,000 at an agent of 500 x 8, and 8.2 million at 500 x 128. It needs groups whose members are runs of endpoints, kept once for a machine.
- **Each process has up to three endpoints,** and each of those has a watchdog that wakes eight times a second, and hears of every endpoint that is lost.
- A spare says hello once a second for itself, and every process floods the end of a team. Neither goes through the speakers.
