# The step with one record for a peer, offloads and even cores

These figures are of 1a7ad28e beside 39119017, on a quiet virtual machine of 32 EPYC cores. Each cell has three alternating runs with the same seed, and no run had an error. They show all changes together. The page of each change has what it gains by itself.

| | 39119017 | 1a7ad28e |
|---|---|---|
| The full step, 3 x 8, ms | 499, 501, 503 | 503, 505, 500 |
| Its CPU time besides the compute, s for a machine | 0.74, 0.72, 0.71 | 0.76, 0.74, 0.72 |
| The short step, ms | 14.4, 14.4, 14.3 | **14.7, 14.7, 14.8** |
| The ordinary step at 2 x 16, ms | 513, 517, 513 | 506, 498, 501 |
| The heavy step at 2 x 16, ms | 2,140, 2,119, 2,064 | 1,390, 1,347, 1,334 |
| 16 B one way within a machine, us | 0.46, 0.46, 0.47 | **0.50, 0.48, 0.51** |
| The same between machines, us | 10.4, 10.0, 8.5 | 8.1, 10.2, 10.8 |
| `bench pinning --scale 0.25` on TCP, GB/s | 11.6, 12.0, 12.1 | **11.2, 11.8, 11.3** |
| The same with `--allocator` on `infiniband-100` | 9.2, 9.7, 9.2 | 9.3, 8.9, 9.3 |

The short step is 2% slower, and the latency within a machine 8%. Pinning on TCP is 5% slower by the medians, though the ranges overlap. None of these is traced.

## Where the full step's time goes

    orrery bench larkspur --machines 3 --ranks-per-machine 8 --cores-per-machine 8 --steps 10 --phases

Each figure is the median of three further runs with fresh seeds, in ms. The step took 499. No step can be shorter than the mean compute of 407, and the roofline over TCP adds 25 to that by arithmetic. So communication costs 92, or 3.7 times its limit.

| When machines had finished | Half | 90%, which of three is the last |
|---|---:|---:|
| Posted | 5.6 | 6.3 |
| Computed, and the reads | 490 | 498 |
| Halos | 490 | 498 |
| Blocks | 493 | 498 |
| The allreduce | 499 | 499 |

| The mean rank | |
|---|---:|
| Computing | 407 |
| In the library's calls | 13 |
| Kept from its core by other threads | 69 |
| Waiting for reads, halos and blocks | 0.6 |
| Waiting for other ranks | 11 |
| On a disk, or kept by the host | 0 |

A read typically took 0.65 ms, and the slowest 1% at least 8. For a halo those were 19 and 50.
Of the 30 steps' last ranks, 20 had lost their core to other threads, and 8 had a slower core. One spent longer in calls, and one waited for a late receive.

**The machines are busy, and hardly wait.** Orrery's own threads take 549 ms of CPU time on a machine in each step, which is the 69 ms of each rank. So on one host only fewer passes over the bytes can shorten the step.

## Failures of the simulation that have no case

| Options | Seen |
|---|---|
| `--holdups`, seeds 12215 and 42193 | A late error or leave that the open bugs don't cover, in 8 of 23,500 seeds. With `--offloads` it was 6 of 17,500, such as 14, 260 and 43728. They were not traced, nor run on older code. |
| `--direct --seed 11071`, and `--error-deadline 1 --pairs --direct --seed 71` | A machine wakes beside one that is still paused, and leaves its pause out. The contract [allows that](a-suspended-job.md), and the check doesn't. |

The first were found on 2f08834d, and the others a little earlier. Any change to the protocol moves such seeds.
