# Timing the phases of a step

[The first table](where-the-time-goes.md) of a step on 500 machines took a patch, a log from every rank and a script. Its clocks were matched once and then drifted by 30 ms, and it timed no single read or halo.
`orrery bench larkspur --phases` now makes that table in the run itself. These choices were argued, and not measured against each other.

| Question | Chosen | Passed over, and why |
|---|---|---|
| How are clocks matched? | After every step, down a tree with eight children to a machine. Each asks eight times and believes the quickest answer, and an instant is converted between the matches on either side. | Every machine asking the first would take 6 s for 500 at 1.5 ms a round trip. Taking the end of a barrier as a common instant hides the 139 ms over which ranks left it. |
| Over what? | The library under test, in a context of its own. | Plain datagrams need addresses and open ports, which the peers' launchers don't give. So the round trip in the limit is the library's, when it is otherwise idle. |
| Who adds up? | Rank 0 gathers 250 bytes from each rank after a step, and keeps one table. Single requests go into histograms, which are summed once. | Logs on each machine have to be fetched. |
| When has a halo come? | When its last eight bytes are in the receiver's buffer. The rank looks at 32 of them between pieces of compute, and the senders tell their times after the step. | Testing the requests would drive a library that otherwise rests, and so time another program. A time stamp in the payload would leave bytes unchecked. |
| When has a read ended? | When the rank sees it, since the chain goes on only then. One that the first look after the silence finds is left out. | Counting those makes the slowest 1% the silence itself at `--scale 0.05`, where they are 8% of all. |
| What is the link's rate? | What `--link-gbit` says. Without it the table gives the bytes, and says that their time is not counted. | A rate measured through the library is no limit of the hardware. |

With the flag, a rank waits for its messages one at a time, which shows the slowest. Without it, the step has a few more tests of a null pointer.

## The full step, beside Open MPI

This is 1519eded, with `--phases --steps 8` and 3 x 8 ranks on 8 cores each, on a quiet 32-core EPYC virtual machine. Open MPI ran on its own transports (`ob1`, TCP between machines, `osc=sm,pt2pt`), with `--testsome`.
They took turns three times, with a new seed each time. Each figure is the median of the three runs, in ms. Of three machines, the 90% are the last, so there is no long tail.

| | Orrery | Open MPI |
|---|---|---|
| **The step** | **493** (480, 546, 493) | **632** (632, 647, 629) |
| The limit: the mean compute, and half a round trip | 403 | 406 |
| Added to the slowest compute | 79 (75, 89, 79) | 191 (219, 191, 190) |
| Posted: half of the machines, and the last | 5, 6 | 22, 23 |
| Computed | 483, 492 | 586, 632 |
| Reads, halos and blocks done, within 1 ms of each other | 483, 492 | 625, 632 |
| Allreduce done | 492, 493 | 632, 632 |
| The mean rank: computing | 404 | 406 |
| sending, and in other calls meanwhile | 11 | 110 |
| kept from its core by other threads | 62 | 2 |
| waiting for reads | 0.3 | 103 |
| waiting for halos and blocks | 0.5 | 0.3 |
| waiting for others | 18 | 21 |
| The mean core: interrupts, stolen, waiting for a disk | 6, 0.1, 0 | 27, 0.1, 0 |
| A machine's CPU time in the library's own threads | 499 | 2 |
| A read: typical, and the slowest 1% | 0.62, 8.7 | 0.17, 28 |
| A halo | 20, 54 | 31, 118 |
| Why the last machine was last, in 24 steps | A slower core 16, the library's threads 7, calls 1 | Calls 16, reads 6, a slower core 2 |

The busiest machine moved 670 MB one way. Loopback has no wire, so the limit counts no time for those, and [the roofline](../docs/results.md) adds 25 ms for their copies.
Orrery hides all the waiting. What it adds is CPU time of its own threads on the ranks' cores, so only less work for each byte will shorten this step. In three runs without the flag, with another seed, it took 486 to 554 ms.

On the same machine, 500 x 8 ranks with `--sleep-compute --scale 0.002 --steps 2` gave their table in a run of 18 s, with clocks matched to within 1.8 ms.
