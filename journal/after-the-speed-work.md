# After the speed work

The same comparison as [at the baseline](baseline.md), on 32-core virtual machines (AMD EPYC, Linux 6.18) that ran nothing else, though their hosts had other tenants.
Settings were the defaults, and the user was root. Each set was run once, and every run is here.

## The reference setting

At ac3c454, with `make compare ARGS='--best-peers --experiments reference'`: three rounds of 300 steps, with no errors. In the three rounds the host kept the 32 virtual
cores waiting for 5.2, 1.0 and 1.5 s in all, which is [quiet](borrowing-idle-cores.md#the-tail-that-is-left-follows-the-host). The baseline ran once, for 20 steps, on the same machine.

| | Baseline | Orrery | MPI over Orrery | Open MPI, thread |
|---|---|---|---|---|
| Step ratio, p50 | 1.156 | 1.016, 1.013, 1.015 | 1.031, 1.032, 1.030 | 1.345, 1.342, 1.366 |
| Step ratio, p99 | | 1.062, 1.040, 1.054 | 1.118, 1.173, 1.115 | 1.473, 1.502, 1.525 |
| Step ratio, worst | 1.391 | 1.101, 1.091, 1.073 | 1.176, 1.238, 1.223 | 1.676, 1.515, 1.546 |
| Steps over 1.08 | | 1, 2, 0 | 9, 14, 8 | all |
| Added, p50, ms | 64.2 | 6.86, 5.27, 6.18 | 13.2, 13.2, 12.8 | 140, 140, 149 |
| Added, p99, ms | | 24.9, 16.1, 21.9 | 47.8, 70.2, 48.8 | 192, 203, 214 |
| Step, p50, ms | 475 | 435, 410, 430 | 441, 420, 437 | 546, 551, 559 |
| Its compute, ms | 411 | 427, 405, 424 | 417, 406, 424 | 406, 406, 407 |
| Compute with no traffic, ms | 408 | 426, 400, 420 | 411, 402, 424 | 401, 401, 402 |

In two runs of Orrery the same compute took 5% longer than the peer's, with traffic or without. The ratio hides that, and the cause was not looked for.
So whole steps are the safer comparison: 430 ms against 551. The README's plot pools these steps, rounded to 0.001 below 1.1 and to 0.01 above.

## The variations

On the same machine and commit, with `--best-peers --experiments variations --steps 5 --time-limit 30 --step-limit 1`. Cells are the ms added to the median of only five steps.
Time ran out in the third round. [The first look](varying-the-step.md) has the baseline.

| | Orrery | MPI over Orrery | Open MPI, thread |
|---|---|---|---|
| `hot-ranks` | 6.9, 8.0, 7.8 | 39, 22, 29 | 191, 197, 208 |
| `late-receives` | 5.6, 5.3, 6.4 | 13, 15, 22 | 138, 166, 136 |
| `fresh-buffers` | 8.4, 7.3, 7.4 | 14, 14 | 139, 156 |
| `deep-queues` | 4.7, 6.6 | 12, 13 | not done in 35 s, twice |
| `long-chain` | **86, 86** | **121, 97** | 267, 268 |
| `threads` | 17, 14 | 32, 29 | can't; MPICH 790, 845, and with Testsome 935, 974 |

[One long chain](varying-the-step.md#one-long-chain-not-mended) is still the shape that Orrery doesn't hide.

## The crowded setting and the small rows

At c1a2f0c, with `make compare ARGS='--best-peers --experiments crowded,small --steps 20'`. The cells are the three alternating runs, in order. None failed.
The baseline, 1643043 with today's benchmark, ran once, after the others; its crowded run was on the machine of the sections above.
Ranks without spare cores then gave way by ten steps of niceness, and [now do by five](polling-and-sleeping.md#letting-the-agent-go-first).

| | Baseline | Orrery | MPI over Orrery | Open MPI | MPICH |
|---|---|---|---|---|---|
| Crowded step, p50, ms | 660 | 559, 543, 531 | 590, 583, 584 | Testsome: 686, 678, 684 | 666, 677, 667 |
| The same, worst of 20 | 778 | 617, 623, 570 | 668, 658, 625 | Testsome: 793, 782, 793 | 762, 736, 813 |
| Bursts between machines, M/s | 3.92 | 2.63, 2.55, 2.39 | 2.47, 2.77, 2.69 | 0.133, 0.129, 0.151; thread: 0.135, 0.133, 0.160 | 0.145, 0.131, 0.169 |
| Bursts on one machine, M/s | 3.66 | 7.00, 7.46, 6.31 | 3.60, 3.85, 2.67 | 1.82, 1.01, 1.80 | 5.57, 5.63, 2.43 |
| 16 B between machines, us | 12.6 | 11.6, 9.72, 11.9 | 10.2, 8.22, 8.62 | 9.36, 9.73, 8.36 | 9.00, 9.45, 6.31 |
| 16 B on one machine, us | 0.73 | 0.84, 0.87, 0.54 | 0.91, 1.24, 0.71 | 0.57, 0.30, 0.30 | 0.68, 0.29, 0.33 |
| Read, p50, us | 15.1 | 15.3, 19.5, 21.2 | 18.8, 20.9, 20.5 | | roaming: 18.2, 15.5, 18.1 |
| Read under blocks, p99, us | 271 | 203, 159, 148 | 144, 250, 268 | | roaming: 444, 377, 393 ms |
| 256 MB between machines, GB/s | 5.59 | 10.5, 12.4, 14.7 | 10.6, 12.1, 13.2 | 3.81, 3.25, 2.92 | 3.79, 3.29, 3.40 |
| 256 MB on one machine, GB/s | 8.02 | 13.0, 10.9, 11.8 | 9.48, 8.45, 8.47 | 5.26, 4.86, 4.80; thread: 5.42, 4.96, 5.16 | 4.93, 4.89, 4.88 |
| CPU s per GB, without polling | 1.01 | 0.63, 0.65, 0.69 | | | |
| The same, allocator memory | 0.71 | 0.42, 0.41, 0.45 | | | |
| CPU s per GB, with polling | 1.15 | 0.44, 0.52, 0.49 | 0.68, 0.69, 0.66 | | |
| Match among 100,000 messages, us | 3.12 | 0.96, 1.37, 0.91 | 0.64, 0.88, 1.16 | | 165, 198, 179 |
| The same, over that among 100 | 6.07 | 1.72, 1.81, 1.65 | 1.94, 1.43, 1.85 | | 1,275, 1,486, 1,381 |
| Match among 100,000 receives, us | 0.67 | 0.48, 0.56, 0.37 | 0.63, 0.63, 0.80 | | 358, 362, 401 |
| The same, over that among 100 | 1.33 | 2.76, 2.35, 2.07 | 2.87, 2.49, 2.58 | | 2,775, 1,492, 2,170 |
| Idle agent, % of a core | 0.86 | 0.82, 0.84, 0.86 | 0.83, 0.84, 0.85 | | |

Raw TCP took 13.9, 9.63 and 13.5 us for a round trip, and moved 3.19, 2.48 and 3.09 GB/s at 0.49, 0.55 and 0.47 CPU s per GB.

- **Bursts between machines may have lost a third.** The baseline's one run beat all three of ours. It has itself ranged from 1.99 to 3.97 M/s, so one run doesn't settle it.
  On an idle Xeon, five alternating runs gave 4.22 to 4.47 M/s at b860d93, before these changes, and 4.22 to 4.94 at 07dec1c. So if there is a loss, it is older.
- **The latencies and the lone read are no clearer than their spread.** MPI over Orrery can't really be quicker than Orrery, yet its median between machines is. The host
  [moves the cores about](a-direct-path-between-ranks.md#why-runs-differ), so the two targets that are met at 1.29 of 1.3 and 1.45 of 1.5 could as well have been missed.
- **Matching among receives misses the ratio that the baseline met.** A deep match is quicker than it was, but a shallow one has gained more: from 0.50 us to about 0.2.

## The crowded setting again

The change of niceness could have moved this row, so it was timed again at d14370e, for the README: `--experiments crowded --contenders orrery,mpi-over-orrery,mpich --steps 12`.

| | Orrery | MPI over Orrery | MPICH |
|---|---|---|---|
| Step, p50, ms | 540, 546, 539 | 588, 575, 573 | 641, 660, 642 |
| The same, worst of 12 | 562, 585, 590 | 656, 656, 631 | 694, 697, 690 |
