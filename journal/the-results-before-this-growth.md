# The results before this growth

This was the page of results until [the final figures](the-final-figures.md) replaced it. Its figures are of the older commits that it names.

The speeds are of 09313439, on a 32-core EPYC virtual machine, as root, with ordinary memory. d1a92541 is a slightly earlier Orrery, and 895818f a much earlier one, in which every message crosses the agent. [benchmarks.md](../docs/benchmarks.md) has the workloads.
Each cell is the median of three alternating runs, with their range. An aim is judged by the medians, and is "within the noise" if the ranges allow either verdict. The contenders have the same cores, seeds and amount of work, about 415 ms of compute. No run had an error.
Orrery uses cubic, and the peers the host's default, BBR. The best peer is the best of those shown: the variants with a progress thread or `MPI_Testsome` are not measured.

There are two series. In the **quiet** one, the machine had its cores to itself. In the **disturbed** one, its host held cores back, which made every contender slower and the ranges wide.
Compare a disturbed figure only with the peers beside it. [The journal](the-speeds-of-d1a92541.md) has quiet figures for those tables, of d1a92541.

[The journal](the-step-with-answered-reads-and-engines.md) has the present code's steps and latencies.

## The Larkspur step

Three simulated machines of eight ranks, on 24 cores: `make compare ARGS='--experiments full --contenders orrery,mpi-over-orrery,openmpi,mpich --steps 10'`.

| Full setting, quiet | Step, ms | Added to the compute, ms | Ratio | CPU s besides the compute, per machine and step |
|---|---|---|---|---|
| **Orrery** | 499 (498 to 516) | 87.3 (83.0 to 88.6) | 1.21 (1.20 to 1.21) | 0.75 |
| The same program on MPI, over Orrery | 519 (515 to 519) | 100 (93.3 to 100) | 1.24 (1.22 to 1.24) | 0.90 |
| MPICH 4.0.2 | 632 (620 to 641) | 221 (197 to 229) | 1.54 (1.48 to 1.56) | 1.83 |
| Open MPI 4.1.4 | 648 (636 to 666) | 229 (223 to 234) | 1.54 (1.54 to 1.55) | 1.93 |
| d1a92541 | 497 (495 to 499) | 82.2 (82.0 to 82.7) | 1.20 (1.20 to 1.20) | 0.70 |
| Orrery on the [emulated card](../docs/profiles.md) `infiniband-100`, in runs of 5 steps afterwards | 519 (511 to 519) | 102 (97.4 to 104) | 1.24 (1.24 to 1.25) | 0.92 |

| Full setting, disturbed | Step, ms | Added to the compute, ms | Ratio | CPU s besides the compute, per machine and step |
|---|---|---|---|---|
| **Orrery** | 579 (570 to 630) | 141 (130 to 188) | 1.32 (1.29 to 1.42) | 1.09 |
| The same program on MPI, over Orrery | 539 (518 to 546) | 116 (105 to 127) | 1.28 (1.26 to 1.30) | 1.08 |
| MPICH 4.0.2 | 669 (636 to 715) | 241 (221 to 280) | 1.56 (1.53 to 1.64) | 2.07 |
| Open MPI 4.1.4 | 738 (730 to 754) | 302 (286 to 317) | 1.69 (1.66 to 1.72) | 2.49 |
| 895818f | 1,002 (934 to 1,067) | 611 (510 to 630) | 2.44 (2.29 to 2.45) | 4.34 |

## Other settings

These are the experiments `short` with `--steps 100`, and `reference` and `dense` with `--steps 5`. The last row is `orrery bench larkspur --steps 5` in its layout.

| Step, ms, disturbed | Machines x ranks, cores for each | Orrery | 895818f | Open MPI | MPICH | d1a92541, in a quiet run of its own |
|---|---|---|---|---|---|---|
| Short, with 10 ms of compute | 3 x 8, 8 | 18.5 (15.3 to 19.2) | 25.1 (23.9 to 26.1) | 21.6 (16.4 to 22.1) | 19.2 (15.3 to 19.6) | 14.1 (14.0 to 14.2) |
| Reference | 3 x 8, 10 | 475 (408 to 475) | not measured | not measured | not measured | 418 (418 to 420) |
| Dense | 2 x 15, 16 | 506 (484 to 538) | not measured | not measured | not measured | 457 (456 to 459) |
| Dense and full | 2 x 16, 16 | 592 (589 to 622) | not measured | 764 (756 to 818) | not measured | 483 (479 to 499) |

## The aims for the step

The roofline over TCP in the full setting is a ratio of 1.06, by arithmetic.

| | Orrery | Aim | Reached | d1a92541, in a quiet run of its own |
|---|---|---|---|---|
| Full, quiet: ratio | 1.208 (1.200 to 1.208) | 1.15 | no | 1.190 |
| Full, quiet: added time, over the best peer's | 0.396 (0.381 to 0.421) | 0.4 | yes, within the noise | 0.45 |
| Short, disturbed: step, over the best peer's | 0.965 (0.946 to 0.998) | 0.92 | no | 0.921 |
| Reference, disturbed: ratio | 1.062 (1.030 to 1.085) | 1.03 | no | 1.026 |
| Dense, disturbed: ratio | 1.184 (1.164 to 1.214) | 1.10 | no | 1.113 |
| Dense and full, disturbed: ratio | 1.387 (1.348 to 1.391) | 1.18 | no | 1.177 |
| Ratio at p99, over 300 steps | not measured; 1.23 for full on 04493d6a, [below](#recovery) | 1.25 full, 1.05 reference | unknown | |
| Late transfers in one quiet run of [`orrery bench deadline`](../docs/benchmarks.md#the-deadline) | 0 of 34,702; the worst took 0.58 of its bound | none | yes | |
| The same with `--machines 4 --ranks-per-machine 2 --cores-per-machine 2` | 0 of 34,702; the worst took 0.64 | none | yes | |

## Recovery

This is `orrery bench recovery` on 04493d6a, with a save every ten steps in three copies. Every answer was right. [The journal](spreading-a-save.md#preparing-for-a-loss) says where the time goes.

| | Full setting, one run of 300 steps | Three runs of 10 steps with time stamps | Aim | Reached | 640 MB a rank at 3 x 4, one run of 10 steps |
|---|---|---|---|---|---|
| Added to the mean step | 1.9% | 2.3% (2.0 to 4.8) | 3% | yes | 28% |
| The same, with what is added between the timed steps | 3.7% | | | | |
| Step at p99 with saving, and without, ms | 566, 525 | | | | |
| Ratio at p99 with saving, and without | 1.33, 1.23 | | | | |
| From the error to the next step, s | 1.12 | 0.98 (0.96 to 1.00) | 1 | not reliably | 3.3 |
| Of that, until every rank has its state | 0.66 | 0.46 (0.44 to 0.47) | | | 1.9 |
| From the fault to the next step, s | 4.3 | 4.1 (4.1 to 4.3) | 6 | yes | 6.6 |

## The sweep

These are `--experiments waiting`, with a rank on every core, in the disturbed series. The aims are for `send_buffered`.

| Times are in us | `send_buffered` | `send` | Open MPI | Over Open MPI | Aim | Reached |
|---|---|---|---|---|---|---|
| 16 B one way between machines | 8.14 (7.04 to 9.56) | 19.0 (15.7 to 21.0) | 8.45 (6.98 to 11.9) | 0.96 | 1.3 | yes, within the noise |
| 16 B one way on one machine | 0.54 (0.27 to 0.85) | 0.60 (0.31 to 0.73) | 0.63 (0.52 to 0.79) | 0.86 | 1 | yes, within the noise |
| 16 KB | 11.1 (9.77 to 14.8) | 11.1 (5.37 to 11.4) | 9.71 (9.39 to 11.1) | 1.15 | 1 | no, within the noise |
| 64 KB | 24.9 (21.3 to 28.3) | 23.0 (21.9 to 25.5) | 21.3 (20.0 to 23.7) | 1.17 | 1 | no, within the noise |
| 1 MB | 261 (205 to 288) | 167 (134 to 216) | 242 (215 to 283) | 1.08 | 1 | no, within the noise |
| Four local pairs, million messages a second | 16.9 (14.8 to 18.2) | 18.4 (15.7 to 20.2) | 13.4 (13.1 to 16.9) | 1.26 | at least 1 | yes, within the noise |
| Eight pairs | 32.9 (30.9 to 32.9) | 32.6 (32.2 to 32.6) | 24.0 (22.7 to 28.1) | 1.37 | at least 1 | yes |
| Sixteen pairs | 59.4 (38.7 to 64.6) | 63.3 (43.2 to 65.1) | 41.6 (38.5 to 48.5) | 1.43 | at least 1 | yes, within the noise |
| A stencil step at 3 x 8, halos of 512 B | 194 (152 to 195) | 229 (214 to 236) | 193 (184 to 202) | 1.01 | 1 | no, within the noise |
| with halos of 8 KB | 440 (433 to 454) | 461 (455 to 523) | 468 (452 to 503) | 0.94 | 1 | yes, within the noise |
| with halos of 64 KB | 688 (688 to 712) | 715 (692 to 753) | 654 (649 to 719) | 1.05 | 1.2 | yes |
| A stencil step at 2 x 16, halos of 512 B | 121 (120 to 138) | 158 (157 to 181) | 166 (128 to 184) | 0.73 | 1 | yes, within the noise |
| with halos of 8 KB | 409 (376 to 419) | 451 (444 to 451) | 463 (450 to 532) | 0.88 | 1 | yes |
| with halos of 64 KB | 766 (742 to 865) | 823 (808 to 839) | 805 (776 to 842) | 0.95 | 1.2 | yes |

The threads of a rank share one lock. Four pairs of threads pass 3.09 (2.62 to 3.15) million messages a second in separate contexts, and 3.15 (3.14 to 3.46) in one.
That is 0.2 of the rate of four pairs of ranks, and misses the aim of 0.6.

## Collectives and strided buffers

These are `--experiments collectives,strided-1x8-256,strided-3x8-256 --steps 3`, with a rank on every core. The collectives are of the disturbed series, which hit them hardest.

| 1 x 8 | Orrery | Open MPI | MPICH | Over the best peer | Aim | Reached |
|---|---|---|---|---|---|---|
| Barrier, us | 1.25 (1.01 to 3.12) | 1.52 (1.49 to 1.59) | 4.12 (3.49 to 4.67) | 0.82 | 1 | yes, within the noise |
| Allreduce of 8 B, us | 1.49 (1.28 to 2.88) | 1.73 (1.61 to 1.80) | 3.04 (2.56 to 3.54) | 0.86 | 1 | yes, within the noise |
| Allreduce of 1 MB, us | 1,016 (532 to 2,866) | 1,891 (888 to 2,124) | 887 (740 to 2,316) | 1.15 | 1 | no, within the noise |
| Allreduce of 64 MB, ms | 64.1 (61.1 to 88.0) | 143 (87.2 to 165) | 132 (73.2 to 138) | 0.49 | 1 | yes, within the noise |
| Broadcast of 1 MB, us | 533 (199 to 698) | 910 (900 to 936) | 623 (513 to 798) | 0.86 | 1 | yes, within the noise |
| Broadcast of 64 MB, ms | 33.6 (23.2 to 38.3) | 35.2 (30.0 to 42.9) | 50.0 (33.2 to 54.8) | 0.95 | 1 | yes, within the noise |
| Alltoall of 8 B, us | 2.22 (2.01 to 2.34) | 2.61 (2.55 to 3.05) | 12.3 (3.52 to 12.5) | 0.85 | 1 | yes |
| Alltoall of 1 KB, us | 6.28 (5.21 to 23.8) | 8.04 (8.02 to 12.4) | 12.2 (8.91 to 31.5) | 0.78 | 1 | yes, within the noise |
| Alltoall of 64 KB, us | 367 (210 to 457) | 302 (189 to 692) | 181 (158 to 227) | 2.03 | 1.3 | no, within the noise |

| 3 x 8 | Orrery | Open MPI | MPICH | Over the best peer | Aim | Reached |
|---|---|---|---|---|---|---|
| Barrier, us | 32.2 (30.4 to 38.5) | 55.8 (54.1 to 57.8) | 34.6 (24.4 to 37.9) | 0.93 | 0.7 | no |
| Allreduce of 8 B, us | 28.1 (27.1 to 31.1) | 40.8 (38.8 to 43.0) | 31.1 (28.2 to 37.7) | 0.90 | 0.7 | no |
| Allreduce of 1 MB, us | 1,841 (1,811 to 6,603) | 2,800 (2,614 to 4,056) | 6,495 (6,315 to 8,088) | 0.66 | 1 | yes, within the noise |
| Allreduce of 64 MB, ms | 194 (117 to 236) | 322 (239 to 372) | 625 (519 to 695) | 0.60 | 1 | yes |
| Broadcast of 1 MB, us | 1,984 (1,654 to 2,824) | 2,712 (1,765 to 4,664) | 4,471 (2,449 to 5,545) | 0.73 | 1 | yes, within the noise |
| Broadcast of 64 MB, ms | 64.2 (52.8 to 103) | 186 (137 to 249) | 136 (92.7 to 153) | 0.47 | 1 | yes, within the noise |
| Alltoall of 8 B, us | 32.8 (31.2 to 52.8) | 76.7 (72.9 to 122) | 81.5 (66.4 to 137) | 0.43 | 1 | yes |
| Alltoall of 1 KB, us | 140 (104 to 232) | 374 (270 to 457) | 399 (267 to 474) | 0.37 | 1 | yes |
| Alltoall of 64 KB, us | 3,833 (3,585 to 6,607) | 2,425 (2,020 to 6,064) | 3,829 (3,081 to 4,081) | 1.58 | 1.3 | no, within the noise |

| 2 x 16 | Orrery | Open MPI | MPICH | Over the best peer | Aim | Reached |
|---|---|---|---|---|---|---|
| Barrier, us | 22.4 (18.6 to 29.6) | 42.4 (39.6 to 70.4) | 20.5 (18.3 to 29.4) | 1.09 | 0.7 | no, within the noise |
| Allreduce of 8 B, us | 20.6 (20.5 to 23.1) | 60.7 (32.5 to 95.5) | 20.3 (17.8 to 24.5) | 1.02 | 0.7 | no |
| Allreduce of 1 MB, us | 2,965 (2,431 to 8,969) | 2,328 (2,269 to 3,724) | 5,253 (4,657 to 6,239) | 1.27 | 1 | no, within the noise |
| Allreduce of 64 MB, ms | 271 (237 to 284) | 261 (241 to 349) | 450 (424 to 658) | 1.04 | 1 | no, within the noise |
| Broadcast of 1 MB, us | 1,334 (1,199 to 1,419) | 1,877 (1,755 to 2,540) | 3,008 (2,466 to 6,600) | 0.71 | 1 | yes |
| Broadcast of 64 MB, ms | 76.1 (60.9 to 82.0) | 133 (124 to 169) | 132 (84.1 to 151) | 0.58 | 1 | yes |
| Alltoall of 8 B, us | 43.4 (37.2 to 46.6) | 77.5 (76.2 to 78.1) | 67.9 (64.3 to 89.1) | 0.64 | 1 | yes |
| Alltoall of 1 KB, us | 97.8 (95.2 to 235) | 352 (346 to 512) | 320 (296 to 339) | 0.31 | 1 | yes |
| Alltoall of 64 KB, us | 9,792 (7,245 to 10,350) | 4,392 (4,308 to 5,187) | 8,520 (4,423 to 9,643) | 2.23 | 1.3 | no |

A 64 MB allreduce beside 400 ms of compute is finished when the compute ends, which is the aim. The wait after the compute is 8 to 37 us in all runs.
Under MPICH, the better peer, it is 132 ms at 1 x 8, 308 ms at 3 x 8 and 303 ms at 2 x 16.

| 256 MB in strided blocks of 256 B, ms, quiet | Orrery | Open MPI | Over Open MPI | Aim | Reached |
|---|---|---|---|---|---|
| 1 x 8 | 42.0 (38.0 to 42.8) | 43.4 (40.4 to 60.5) | 0.97 | 1 | yes, within the noise |
| 3 x 8 | 51.7 (48.6 to 52.0) | 118 (118 to 120) | 0.44 | 1 | yes |

## The promises

| Check | Size | Outcome |
|---|---|---|
| [The independent check](../tests/promises/README.md) | 24 runs and 3,722 faults, mostly quick kills, stops and leaves | No wrong byte, and no lost or reordered message. One run reported a collective that hangs, which is taken for the workload's mistake. 37 late transfers were put down to stalls of the host or too few cores. The slowest error took 3.76 s. One more run got no verdict. |
| `make faults` | All 112 jobs, with 988 faults | No violation, and the slowest error took 4.79 s. **But it failed promise 5:** 313 transfers in eight jobs were late, by up to 2.96 times their bound. |
| [The simulation](../tests/sim/README.md) | 105,000 seeds | 3,665 failed by the open bugs of slow memory, and seven by other [open bugs](../tests/cases/open-bugs.md). None showed a wrong byte or a lost message. |
| [The cases](../docs/testing.md#the-cases) | 804 of fixed bugs | Three failed. Two were killed from outside, and one has not been traced. |
| The fuzzers | 120 s each | No finding in the product. One reported a mistake of its own, and ran for 60 s once that was mended. |

These are of f127064f, on the same kind of machine, and so lack the latest fixes. [The journal](the-last-check-of-the-fixes.md) has the seeds and the jobs, and [those of version 0.2](the-last-check-of-version-0-2.md) too.

[scale.md](../docs/scale.md#many-failures-at-once) has the runs in which hundreds of machines fail at once.

## Real programs

These are of e3149c1e, on the same kind of machine. They are whole wall times in seconds, from [`make programs`](../docs/benchmarks.md#real-programs), with a rank on every core. Each is the median and the range of three alternating runs, and the answers agreed in all.
They reach the aims, which are 1.15 for each program and 1.0 for the mean.

| Program | 2x4, over Orrery | Open MPI | Ratio | 3x8, over Orrery | Open MPI | Ratio |
|---|---|---|---|---|---|---|
| OpenFOAM | 4.64 (4.55 to 4.68) | 4.76 (4.62 to 4.81) | 0.97 | 3.80 (3.60 to 3.96) | 4.05 (3.90 to 4.16) | 0.94 |
| GROMACS | 3.99 (3.94 to 4.18) | 4.15 (4.03 to 4.23) | 0.96 | 2.82 (2.79 to 2.85) | 3.30 (3.25 to 3.33) | 0.85 |
| Quantum ESPRESSO | 2.48 (2.43 to 2.78) | 2.53 (2.52 to 2.58) | 0.98 | 3.15 (2.99 to 3.28) | 3.79 (3.66 to 3.91) | 0.83 |
| LAMMPS | 2.68 (2.68 to 3.13) | 2.86 (2.81 to 2.93) | 0.94 | 1.53 (1.53 to 1.63) | 1.84 (1.84 to 1.97) | 0.83 |
| Geometric mean | | | 0.96 | | | 0.86 |

Puts and gets take 0.1 to 3.8 times as long as Open MPI's, so some miss their aim of 1.5. The journal has [those](windows-in-shared-memory.md#on-a-quiet-machine), and [the other calls that are slower](mpi-calls-that-are-still-slow.md).
