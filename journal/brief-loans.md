# Brief loans

**Decision.** A thread that tests, or that waits for a short cut's message, lends its core as soon as it knows that the agent has work, and only until that is done.
[The data path](brief-loans.md#the-design-in-detail) describes what was built.

## The problem

With a rank on every core, three guesses decided when the agent got a core. A waiter that expected a direct message kept its core for 2 ms. A tester lent its own only if its tests were under 1 us apart.
And a sender gave a full ring 30 us. Whatever needed the agent meanwhile waited for the stand-by thread, or for a batch: 0.4 to 1.2 ms for each turn. Eight reads with 20 us of compute between tests took three to five times Open MPI's time.
A rank had to guess because it could see only its own commands, and nothing of the agent's sockets.

## How a rank can know

| Option | Verdict |
|---|---|
| Lend blindly at each failed test | Argued. Two switches cost 5.5 us, mostly for nothing. |
| The sender says on the direct connection that it has used the agent | Argued. It costs a packet, and misses reads and pairs without a connection. |
| The stand-by thread watches the sockets whenever the lock is left | Argued. It costs a call for each loan, and a wake-up for each message. |
| Hand the agent's epoll to the ranks | A rank could take its events. |
| **An outer epoll, edge-triggered, and one shared word for commands** | Chosen. The kernel tells just one rank, so there is no herd, and an empty look takes no lock. |

## What it costs a program that overlaps

Larkspur tests eight reads between pieces of 50 us. It doesn't care how soon they end, and the agent's batches serve them in less time than loans do. Three alternating runs on a quiet 32-core EPYC virtual machine, at 3x8:

| A failed test lends | Full step, ms | Other CPU, s a machine | Short step |
|---|---|---|---|
| As before | 504, 512, 494 | 0.74, 0.74, 0.69 | 14.5, 14.8, 14.5 |
| Whenever the agent has work | 534, 529, 521 | 0.96, 0.94, 0.89 | 15.2, 15.2, 15.2 |
| The same, but only after a pause of the square of its gap over 20 us | 508, 522, 518 | 0.85, 0.92, 0.91 | 15.0, 15.6, 15.0 |
| Never | 515, 506, 495 | 0.77, 0.76, 0.71 | 14.8, 15.1, 14.6 |

The guess had been that a third as many loans would cost a third as much. They cost two thirds.
The kind of test tells nothing either, as Larkspur tests single requests just as a blocked program does. What sets it apart is that it also computes for long stretches without a call.
So `TestPolicy` exempts such a thread, while its tests are further apart than a loan is long. That is still a guess. A program that has long stretches and yet depends on its reads' latency gains nothing if its tests are over 25 us apart.

At first it saw a long stretch only between two tests, and so missed one that came after a step's last read. At 2x4 on a busy host, a run then had 13,000 to 19,000 more involuntary switches than before, and now has 3,000 to 4,000.
The full step has not been timed on a quiet machine with this policy.

Never lending also lost what the old rule gave to a tight loop. A block of 5 MB between neighbours that test took 3.95 ms against 2.1, as the sender no longer counted as waiting and so got no chunks. A tester now says so in its channel.

## Through MPI

`MPI_Testall` and `MPI_Testany` looked at their requests before they made progress, and so reported an end one call late. That was not timed by itself.
A thread that posts still sleeps on the lock while those that poll take it in turns, which may be why four threads miss their target.

## Measurements

These are medians of three runs on that machine, with four jobs of eight cores side by side, which slowed all contenders and blurs small differences. They are of the first version, in which every failed test lent.

| us | Before | After | Open MPI |
|---|---|---|---|
| Eight reads, 20 us between tests, 2x4 | 947 | 314 | 316 |
| The same with 50 us | 1,170 | 320 | 399 |
| Four threads with `MPI_Issend` and `MPI_Test`, between machines | 2,090 | 1,760 | 796 |
| 8 B to each of seven ranks, 2x4 | 752 | 83 | 65 |
| Eight halos for each of three neighbours and an allreduce, 2x4 | 723 | 260 | 206 |
| The same with thirty | 1,470 | 272 | 630 |
| 300 KB with 5 us between tests, 1x8 | 1,080 | 134 | 77 |
| The same, 2x4 | 3,010 | 241 | 201 |
| 300 KB, two threads that test | 2,480 | 1,110 | 536 |
| `MPI_Ssend` of 8 B, 1x8 | 38 | 2.0 | 1.3 |
| 8 B to oneself | 15 | 1.4 | 0.3 |

With holding and offers switched off, the halos took 285 and 367, 300 KB at 1x8 took 983, and `MPI_Ssend` 28.

## The design in detail

[The manual](../docs/data-path.md) keeps only the outline of this. The figures are those of wire version 18.

### Brief loans

A thread that tests has its own work to do. One that waits for a short cut's message would hear of that late during a loan. So these two lend their cores only when they know that the agent has work, and get them back as soon as it finds no more, or after 50 us.
Each test that fails looks at three signs, unless another core runs the engine.

| Sign | Says | Costs |
|---|---|---|
| The command flag, a word that all ranks of the machine share | A rank has written a command. | A load |
| The lending board | The last round has left work. | A load |
| The work bell, an epoll around the agent's own | A socket or a lane is ready. It tells one rank, and shows no event. | A system call, once a microsecond at most, and only within 4 ms of the agent's last operation |

A thread **overlaps** if it spends a fifth of its time in stretches of over 1 ms that follow a test. It is spared the loans while it computes for over 25 us between its tests. The agent's batches cost it less.
One that has done nothing but test for 50 us also lends its core for slices, or yields it if no polling thread would borrow it.

All three signs are hints. A rank that scribbles on the flag or silences the bell leaves the work to the stand-by thread.
