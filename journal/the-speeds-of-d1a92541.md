# The speeds of d1a92541

[The results](../docs/results.md) have the present figures. These are from another run, so compare each only with the peers beside it.

The speeds are of d1a92541, on a quiet 32-core EPYC virtual machine, as root, with ordinary memory. 895818f is an earlier Orrery, in which every message crosses the agent. [benchmarks.md](../docs/benchmarks.md) has the workloads.
Each cell is the median of three alternating runs, with their range, and an aim is judged by the medians. The contenders have the same cores, seeds (101 to 103) and amount of work, about 410 ms of compute.
Orrery uses cubic, and the peers the host's default congestion control. The best peer is the best of those shown: the variants with a progress thread, and MPICH with `MPI_Testsome`, are not measured.

## A rank on every core

Three simulated machines of eight ranks, on 24 cores: `make compare ARGS='--experiments full --contenders orrery,mpi-over-orrery,openmpi,openmpi-testsome,mpich --steps 10'`.

| Full setting | Step, ms | Added to the compute, ms | Ratio | CPU s besides the compute, per machine and step |
|---|---|---|---|---|
| **Orrery** | 535 (498 to 553) | 85 (80 to 99) | 1.19 (1.18 to 1.22) | 0.71 |
| The same program on MPI, over Orrery | 496 (487 to 504) | 86 (78 to 92) | 1.21 (1.19 to 1.23) | 0.71 |
| MPICH 4.0.2 | 615 (606 to 620) | 192 (187 to 193) | 1.47 (1.43 to 1.47) | 1.66 |
| Open MPI 4.1.4 | 643 (628 to 645) | 188 (187 to 195) | 1.43 (1.42 to 1.43) | 1.85 |
| Open MPI with `MPI_Testsome` | 649 (648 to 672) | 214 (202 to 230) | 1.50 (1.48 to 1.50) | 1.93 |
| 895818f | 779 (774 to 810) | 369 (361 to 402) | 1.91 (1.88 to 1.98) | 2.85 |

The same work doesn't always take the same CPU time. The step less the added time is about 450 ms in two of Orrery's runs and in plain Open MPI's, and about 410 ms for MPI over Orrery.
That accounts for the gap between the first two steps. Its cause is unknown, and neither the added time nor the ratio counts it.

## Other settings

These are the experiments `short` with `--steps 100`, and `reference` and `dense` with `--steps 5`. The last row is `orrery bench larkspur --steps 5` in its layout.

| Step, ms | Machines x ranks, cores for each | Orrery | 895818f | Open MPI | MPICH |
|---|---|---|---|---|---|
| Short, with 10 ms of compute | 3 x 8, 8 | 14.1 (14.0 to 14.2) | 19.5 (19.0 to 20.5) | 15.8 (15.5 to 16.0) | 15.3 (15.3 to 15.8) |
| Reference | 3 x 8, 10 | 418 (418 to 420) | 464 (450 to 473) | not measured | not measured |
| Dense | 2 x 15, 16 | 457 (456 to 459) | 807 (778 to 813) | 687 (678 to 706) | not measured |
| Dense and full | 2 x 16, 16 | 483 (479 to 499) | not measured | 699 (683 to 792) | not measured |

## The aims for the step

The roofline over TCP in the full setting is a ratio of 1.06, by arithmetic.

| | Orrery | Aim | Reached |
|---|---|---|---|
| Full: ratio | 1.190 (1.181 to 1.218) | 1.15 | no |
| Full: added time, over the best peer's | 0.45 | 0.4 | no |
| Short: step, over the best peer's | 0.921 (0.895 to 0.928) | 0.92 | no, within the noise |
| Reference: ratio | 1.026 (1.024 to 1.028) | 1.03 | yes |
| Dense: ratio | 1.113 (1.111 to 1.119) | 1.10 | no |
| Dense and full: ratio | 1.177 (1.173 to 1.193) | 1.18 | yes, within the noise |
| Ratio at p99, over 300 steps | not measured | 1.25 full, 1.05 reference | unknown |
| Late transfers in [`orrery bench deadline`](../docs/benchmarks.md#the-deadline) | not measured | none | unknown |

## Ranks that wait for their messages

These are `--experiments waiting`, with a rank on every core. The aims are for `send_buffered`. Orrery loses five of the six stencils.
On one machine the ranges are wide and mostly overlap, so those verdicts are within the noise.

| Times are in us | `send_buffered` | `send` | Open MPI | Over Open MPI | Aim | Reached |
|---|---|---|---|---|---|---|
| 16 B one way between machines | 9.30 (7.34 to 9.54) | 15.5 (15.4 to 18.7) | 8.59 (6.84 to 8.78) | 1.08 | 1.3 | yes |
| 16 B one way on one machine | 0.38 (0.20 to 0.41) | 0.41 (0.21 to 0.41) | 0.51 (0.21 to 0.52) | 0.75 | 1 | yes |
| 16 KB | 7.03 (4.64 to 7.05) | 6.91 (4.74 to 7.19) | 7.21 (6.34 to 8.39) | 0.98 | 1 | yes |
| 64 KB | 19.0 (12.2 to 19.9) | 19.2 (12.0 to 20.0) | 18.6 (18.5 to 18.8) | 1.02 | 1 | no |
| 1 MB | 285 (194 to 292) | 231 (131 to 240) | 236 (228 to 242) | 1.21 | 1 | no |
| Four local pairs, million messages a second | 17.7 (16.8 to 28.6) | 18.6 (18.3 to 27.6) | 17.5 (14.9 to 19.2) | 1.01 | at least 1 | yes |
| Eight pairs | 31.9 (31.7 to 32.9) | 32.4 (31.4 to 33.7) | 30.0 (26.8 to 31.1) | 1.06 | at least 1 | yes |
| Sixteen pairs | 58.3 (57.0 to 59.9) | 62.0 (60.5 to 63.0) | 55.4 (50.6 to 58.8) | 1.05 | at least 1 | yes |
| A stencil step at 3 x 8, halos of 512 B | 152 (151 to 174) | 203 (183 to 213) | 164 (155 to 172) | 0.93 | 1 | yes |
| with halos of 8 KB | 449 (409 to 458) | 455 (452 to 456) | 419 (404 to 421) | 1.07 | 1 | no |
| with halos of 64 KB | 767 (682 to 768) | 710 (689 to 778) | 682 (681 to 697) | 1.13 | 1.2 | yes |
| A stencil step at 2 x 16, halos of 512 B | 174 (150 to 214) | 248 (220 to 261) | 138 (138 to 151) | 1.25 | 1 | no |
| with halos of 8 KB | 487 (446 to 510) | 434 (420 to 450) | 404 (401 to 407) | 1.20 | 1 | no |
| with halos of 64 KB | 926 (900 to 970) | 875 (823 to 880) | 764 (696 to 782) | 1.21 | 1.2 | no |

The threads of a rank share one lock. Four pairs of threads pass 3.40 (3.26 to 3.53) million messages a second in separate contexts, and 3.62 (3.20 to 3.65) in one.
That is 0.2 of the rate of four pairs of ranks, and misses the aim of 0.6.

## Collectives and strided buffers

These are `--experiments collectives,strided-1x8-256,strided-3x8-256 --steps 3`, with a rank on every core. The strided message has blocks of 256 B.

| 1 x 8 | Orrery | Open MPI | MPICH | Over the best peer | Aim | Reached |
|---|---|---|---|---|---|---|
| Barrier, us | 1.23 (1.03 to 1.32) | 1.67 (1.62 to 1.73) | 3.46 (3.27 to 3.84) | 0.74 | 1 | yes |
| Allreduce of 8 B, us | 1.58 (1.37 to 1.78) | 1.82 (1.72 to 1.86) | 2.29 (2.14 to 2.58) | 0.87 | 1 | yes |
| Allreduce of 1 MB, us | 756 (729 to 880) | 935 (828 to 1,052) | 735 (644 to 757) | 1.03 | 1 | no |
| Allreduce of 64 MB, ms | 49.8 (49.6 to 50.8) | 81.5 (78.6 to 87.2) | 69.9 (68.2 to 72.8) | 0.71 | 1 | yes |
| Broadcast of 1 MB, us | 306 (305 to 332) | 934 (864 to 972) | 563 (522 to 565) | 0.54 | 1 | yes |
| Broadcast of 64 MB, ms | 21.5 (20.7 to 23.5) | 31.6 (30.4 to 31.9) | 33.0 (32.2 to 33.8) | 0.68 | 1 | yes |
| Alltoall of 8 B, us | 1.48 (1.34 to 1.93) | 2.58 (2.54 to 2.68) | 3.67 (3.65 to 4.13) | 0.57 | 1 | yes |
| Alltoall of 1 KB, us | 6.14 (5.73 to 6.87) | 8.08 (7.98 to 8.57) | 9.51 (9.28 to 9.83) | 0.76 | 1 | yes |
| Alltoall of 64 KB, us | 274 (257 to 282) | 184 (183 to 231) | 171 (158 to 187) | 1.60 | 1.3 | no |
| A strided message of 256 MB, ms | 46.4 (43.8 to 50.3) | 61.8 (41.1 to 84.6) | 124 (55.3 to 131) | 0.75 | 1 | yes |

| 3 x 8 | Orrery | Open MPI | MPICH | Over the best peer | Aim | Reached |
|---|---|---|---|---|---|---|
| Barrier, us | 40.4 (36.3 to 42.3) | 50.1 (48.2 to 52.7) | 26.6 (20.9 to 27.7) | 1.52 | 0.7 | no |
| Allreduce of 8 B, us | 39.9 (37.7 to 50.2) | 36.8 (35.6 to 44.0) | 28.0 (23.9 to 28.7) | 1.43 | 0.7 | no |
| Allreduce of 1 MB, us | 2,484 (2,293 to 2,580) | 2,746 (2,655 to 2,910) | 3,814 (3,449 to 3,840) | 0.90 | 1 | yes |
| Allreduce of 64 MB, ms | 185 (178 to 205) | 216 (214 to 216) | 395 (387 to 409) | 0.86 | 1 | yes |
| Broadcast of 1 MB, us | 1,382 (1,284 to 1,386) | 1,718 (1,708 to 1,890) | 2,152 (2,125 to 2,351) | 0.80 | 1 | yes |
| Broadcast of 64 MB, ms | 51.1 (48.8 to 55.0) | 122 (118 to 132) | 76.1 (69.4 to 76.1) | 0.67 | 1 | yes |
| Alltoall of 8 B, us | 43.2 (33.5 to 49.9) | 75.3 (70.4 to 77.5) | 66.6 (66.3 to 76.2) | 0.65 | 1 | yes |
| Alltoall of 1 KB, us | 104 (98.5 to 111) | 266 (255 to 271) | 247 (224 to 248) | 0.42 | 1 | yes |
| Alltoall of 64 KB, us | 6,054 (5,975 to 7,037) | 2,203 (2,194 to 2,212) | 3,338 (3,306 to 3,344) | 2.75 | 1.3 | no |
| A strided message of 256 MB, ms | 58.3 (54.2 to 59.7) | 96.8 (93.5 to 109) | 410 (316 to 445) | 0.60 | 1 | yes |

| 2 x 16 | Orrery | Open MPI | MPICH | Over the best peer | Aim | Reached |
|---|---|---|---|---|---|---|
| Barrier, us | 36.1 (18.8 to 37.0) | 29.1 (28.5 to 31.7) | 18.1 (17.9 to 19.9) | 1.99 | 0.7 | no |
| Allreduce of 8 B, us | 35.2 (24.1 to 45.4) | 30.0 (29.5 to 31.6) | 18.1 (18.0 to 20.3) | 1.94 | 0.7 | no |
| Allreduce of 1 MB, us | 3,535 (3,070 to 3,540) | 2,381 (2,338 to 2,389) | 4,336 (3,917 to 4,901) | 1.48 | 1 | no |
| Allreduce of 64 MB, ms | 215 (213 to 216) | 205 (204 to 208) | 422 (400 to 448) | 1.05 | 1 | no |
| Broadcast of 1 MB, us | 1,370 (1,341 to 1,448) | 1,513 (1,467 to 1,518) | 2,496 (2,478 to 2,954) | 0.91 | 1 | yes |
| Broadcast of 64 MB, ms | 52.8 (51.4 to 53.9) | 110 (104 to 116) | 87.2 (78.0 to 91.2) | 0.60 | 1 | yes |
| Alltoall of 8 B, us | 79.3 (77.4 to 83.9) | 75.1 (72.8 to 82.0) | 76.4 (73.0 to 82.2) | 1.06 | 1 | no |
| Alltoall of 1 KB, us | 162 (156 to 179) | 287 (275 to 292) | 273 (271 to 278) | 0.59 | 1 | yes |
| Alltoall of 64 KB, us | 10,460 (9,928 to 11,582) | 3,125 (3,071 to 3,301) | 3,797 (3,692 to 4,813) | 3.35 | 1.3 | no |

A 64 MB allreduce beside 400 ms of compute is finished when the compute ends, which is the aim. The wait after the compute is 7 to 9 us in all three layouts.
Under MPICH, the better peer, it is 71 ms at 1 x 8, 178 ms at 3 x 8 and 208 ms at 2 x 16.
