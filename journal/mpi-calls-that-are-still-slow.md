# MPI's synchronous sends, rings and new communicators

**The problem.** A sweep had found these 2 to 14 times slower than on Open MPI's transports. Nothing was kept of the first attempts.
Figures are us on 32 quiet cores, with a rank on every core that the job has. Each is the median of three alternating runs, on e3149c1e. The two attempts were timed in one build, but on different calls.

## Offers in the pair ring

A synchronous send goes through the agent, which has the queue in which it may have to wait. In this attempt the sender first puts it into the ring as an offer, and spins for some microseconds.
The receiver accepts it with a compare-and-swap if a receive is posted. Otherwise either side withdraws it, and it takes the usual way. A pair whose offers fail makes only 16 in 256 sends.

| A round trip of `MPI_Ssend` | Before | With offers | Open MPI |
|---|---|---|---|
| 8 B at 1x8 | 9.7 | 2.1 (0.9 to 2.2) | 0.67 |
| 8 KB at 1x8 | 17 | 6.3 (2.2 to 7.1) | 7.2 |
| 8 B at 1x2 | 23 | 25 (22 to 25) | 0.68 |
| 8 B between the machines of 2x4 | 93 | not affected | 40 |

On two cores it gained nothing. Probably the receiver is lending its core just when the offer comes, so a pair that has once gone through the agent stays there.
A review also found a wrong answer: the send succeeded though the receive's buffer then refused the copy, and the message stayed unmatched.
The simulation makes no offers, and the branch's own test hangs where a rank sends to itself. The code is on `s5/offers-in-rings-mended`, with a fix for the wrong answer. [A later design](offers-in-rings.md) is in the product.

## Making a communicator

The first guess was a wait that sits out its turn. A profile showed three nonblocking allreduces, and the agent's polling threads at work during them.
A new communicator enrols each member in two contexts, and a rank with commands that the agent hasn't read lends its core as soon as it waits. So the attempt was not to count enrolments as such commands.

| At 1x8, each with its `MPI_Comm_free` | Before | After | Open MPI |
|---|---|---|---|
| `MPI_Comm_dup` | 95 (92 to 106) | 50 (50 to 75) | 13 |
| The same with one allreduce | 90 (67 to 148) | 81 (66 to 126) | 15 |
| `MPI_Comm_split` | 37 (35 to 64) | 41 (38 to 65) | 14 |

Only a communicator that is never used gains clearly, which isn't worth a change to every wait. It is the last commit of `s5/unhurried-enrolments`. At 2x4 a duplicate takes 306 against 96.
Sharing one group among communicators with the same members would halve the enrolments, and was not tried.

## A ring of `MPI_Sendrecv`

The sweep had sent the same unchanged buffer again and again. That probably favours Open MPI's single copy, whose source then stays in the receiver's cache. If each rank writes its buffer first, only the short messages are slower.

| At 1x8: over Orrery, and Open MPI | Unchanged | Written before each call |
|---|---|---|
| 8 B | 0.85, 0.47 | |
| 8 KB | 6.7, 7.7 | 5.2, 10.5 |
| 32 KB | 16, 12 | 17, 23 |
| 128 KB | 52, 34 | 56, 72 |

## The real programs

None of this holds those back. On e3149c1e, OpenFOAM, GROMACS, Quantum ESPRESSO and LAMMPS took 0.97, 0.96, 0.98 and 0.94 of Open MPI's time at 2x4, and 0.94, 0.85, 0.83 and 0.83 at 3x8.
The worst round at 2x4 had 1.10 and 1.11 for the last two, and a mean of 1.05. Larkspur's full setting had a ratio of 1.230 (1.210 to 1.235) through MPI, and 1.190 (1.187 to 1.191) natively, over eight steps.

## A second look at communicators and all-to-alls

These are times over Open MPI's on a quiet host, as means of two alternating runs. The changes were timed together.

| Change | Case | Before | After |
|---|---|---|---|
| Communicators with the same members share a group, and the one for collectives enrols nobody | `MPI_Comm_dup` and an allreduce, at 1x8 and 2x4 | 7.4, 2.3 | 4.9, 1.7 |
| | `MPI_Comm_create_group` at 1x8 | 12 | 4.9 |
| `MPI_Ialltoallv` sends no empty block, and an allreduce checks the lengths | One neighbour, 8 B to 40 KB, at 2x4 and 4x2 | 6.7, 6.2 | 3.1, 3.9 |
| An allgather or reduce-scatter whose blocks vary uses the segment | `MPI_Allgatherv` and `MPI_Iallgatherv` at 1x8 | 0.83, 1.2 | 0.65, 0.8 |
| A window is made with Orrery's collectives | `MPI_Win_create` at 2x4 and 4x2 | 3.7, 2.4 | 2.8, 1.6 |
| Blocking all-to-alls post all their messages at once | Any layout | | Within a quarter, so it was taken out again |

The guess that enrolments were most of a duplicate's cost was wrong: it still takes 103 us at 1x8. A fifth of that is the first allreduce, which has no segment. The rest was not found.
`MPI_Comm_split` still enrols its members once.

On one machine `MPI_Ialltoallv` stays Orrery's own, since staging was three times as quick for 40 KB as messages through the agent, on a busy host.

**What the promises force.** A member whose count is wrongly 0 must get an error, so a sparse exchange can't end before it has heard from everybody: it costs an allreduce where Open MPI sends one message.
For the same reason a scan or gather with a request waits for all members, and the root of a short broadcast for the arrival of its messages. Collectives of one group also run one after another, since only their order tells their messages apart.
Sixteen short broadcasts at once therefore take 4 to 8 times as long as Open MPI's. Letting those overlap was not tried.
