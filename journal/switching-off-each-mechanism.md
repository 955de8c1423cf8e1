# Switching off each mechanism

**Decision.** The sender's prefetches along its queues are deleted. The other mechanisms of the agent that were switched off stay, three of them narrowly.

## The problem

Each mechanism had been timed when it was added, and later ones may have taken over its work. So each got a throw-away switch, on the branch `s5/step-switches`.
All figures are from three alternating runs with the seeds 101 to 103, on a quiet 32-core EPYC virtual machine, with a rank on every core.

## In the full step

Each run has four steps of 3 x 8 ranks, and the figures are in ms. The product ran twice for each seed, which shows the noise: **differences under 5 ms mean little.**

| Switched off | Added | Lost by the mean rank | Reads left | Verdict |
|---|---|---|---|---|
| Nothing | 84, 77, 80 | 81, 75, 77 | 8, 3, 4 | |
| Nothing, again | 77, 83, 80 | 75, 80, 81 | 4, 7, 6 | |
| The control thread's moves | 178, 195, 185 | 74, 76, 75 | 5, 0, 0 | Gains 106 |
| Couriers | 109, 131, 115 | 102, 111, 116 | 2, 3, 0 | Gain 38 |
| Rounds on a timer | 93, 100, 95 | 84, 91, 86 | 0, 0, 0 | Gain 16 |
| The limit of three workers | 89, 78, 94 | 89, 90, 88 | 1, 3, 2 | Gains 7 |
| The second look at the commands | 87, 81, 88 | 75, 80, 79 | 20, 17, 22 | Gains 5, in five lines |
| Longer stays on a core | 89, 83, 78 | 82, 81, 81 | 7, 5, 4 | Stay narrowly: perhaps 3, in ten lines |
| The ranks' niceness | 84, 85, 79 | 69, 76, 72 | 32, 30, 30 | Gains the reads 25, and the step little |
| Lent cores | 78, 87, 88 | 77, 80, 78 | 6, 6, 6 | See below |
| Slices on lent cores | 84, 77, 80 | 78, 77, 77 | 4, 0, 2 | See below |
| The rule for idle links | 84, 79, 85 | 82, 81, 79 | 11, 8, 5 | See below |
| `BacklogGrace` | 86, 79, 76 | 79, 74, 74 | 6, 5, 3 | See below |
| The agent's prefetches | 87, 78, 81 | 78, 78, 80 | 10, 9, 7 | No gain |

The last switch also covered the two prefetches ahead of a writer. Those are for the rate of bursts, which was not timed, so they stay.

## On the workloads that they are for

Larkspur's rows are ms added to the step. The others are in us, by `send_buffered`, with `send` in brackets where that differs much.

| Mechanism | Workload | With it | Without it |
|---|---|---|---|
| The rule for idle links | `--halos 30000` | 229, 218, 227 | 285, 406, 401 |
| `BacklogGrace` | the same | the same | 228, 241, 237 |
| The floor of 512 KB for a turn | `--block-pieces 100` | 105, 118, 117 | 143, 151, 148 |
| The rules for 16 cores | The full step at 2 x 16 | 87, 98, 91 | 128, 144, 137 |
| Lent cores | The short step | 4.2, 4.1, 4.0 | 4.5, 4.5, 4.3 |
| | A stencil of 512 B | 164, 163, 150 | 165, 156, 168 |
| Slices on lent cores | 1 MB one way | 445, 495, 498 (392, 357, 385) | 648, 637, 707 (748, 821, 787) |
| | A stencil of 256 KB | 4,753, 4,905, 4,901 | 5,126, 5,200, 5,349 |
| | The short step | 4.2, 4.1, 4.0 | **4.0, 3.8, 3.9** |
| The lanes' mutex that spins | A stencil of 256 KB | 4,753, 4,905, 4,901 | 5,251, 5,234, 5,328 |
| Bursts of 32 to 64 KB on the lanes | `--halo-bytes 65536 --scale 0.025 --compute-ms 1` | 10.8, 12.7, 12.8 | 11.2, 13.5, 12.9 |
| | A stencil of 48 KB | 518, 530, 525 | 505, 534, 533 |

- **`BacklogGrace` stays narrowly.** Over loopback, the rule for idle links has taken over nearly all its work. That rule needs a wide window or 4 Gbit/s, and an idle link, and no other link was timed. It [went later](shortening-the-source.md#a-second-pass).
- **The rule for bursts of 32 to 64 KB stays narrowly.** It has eight lines, and gained 1 to 6% in each pair.
- **Lent cores no longer matter to a stencil,** which direct connections now carry. They stay for long messages and the short step.

Pair rings, direct connections and `FirstUses` were not switched off here. [The first](pair-rings.md) [two](direct-connections.md) have their own figures, and the last [is for cards that charge for a registration](choosing-a-protocol.md).
