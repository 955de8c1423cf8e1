# Long messages through pair rings

**The problem.** With [pair rings](pair-rings.md), a message of up to 128 KB between two ranks of a machine was as quick as under Open MPI. One of 1 MB took 390 us against 222, as it still went through the agent's lanes, one copy after the other.
Both ranks were waiting meanwhile, so two cores had nothing else to do.

## The options

All but the last were argued, and not built.

| Option | Why not |
|---|---|
| The receiver reads the sender's memory, as Open MPI does | That call [can hang](bugs/memory/direct-read-hangs-in-a-stopped-neighbours-slow-page.md) in the other rank's page. |
| Announce the message in the ring too | A sender that stops half way leaves a matched receive with no ticket by which the agent could finish. |
| The agent hands the fetch back to the receiver | A cancel or a leave can cross that answer, so the rank would need a second copy of the agent's abort paths. |
| **The agent starts the fetch, but asks for no slice until the receiver has said how far the two got** | Chosen. Losses, drops, leaves, statistics and `orrery status` work as before, and the `Puller` gained one flag and one function. It costs three turns of the agent. |

A transfer reports the protocol that was proposed for it, so that a completion doesn't depend on who happened to be waiting.
Transfers take turns chunk by chunk, since a message of 200 KB behind one of 1 GB would miss promise 5.

## The copy

Two bare threads passed 16 MB through a ring, on cores of a busy EPYC virtual machine. These are microseconds for each MB, as the medians of seven runs, from two such trials.

| Writer, reader | Ring of 128 KB, chunks of 16 KB | 128 KB, 32 KB | 512 KB, 32 KB |
|---|---|---|---|
| A loop of SSE moves at both ends | 84, 81 | 76, 79 | 62, 68 |
| **`rep movsb`, the loop** | 60, 68 | 50, 53 | 55, 47 |
| `rep movsb` at both ends | 76, 87 | 61, 68 | 73, 61 |
| Non-temporal stores, the loop | 106, 106 | 95, 111 | 97, 87 |

Prefetching 1 or 2 KB ahead, and moves of 64 B, changed a single copy by no more than the noise.

Those cores seem to have shared a cache. A later trial told the placements apart by their round trip. Between caches, the loop took 178 and 194 us, `rep movsb` 77 and 86, and non-temporal stores 82 and 90.
With the target 16 or 32 B past the source within its page, `rep movsb` took 171 to 187, so the guard's copy avoids it there.
In the library, non-temporal stores lost: 1 MB took 147 to 187 us against 126 to 150, in four alternating runs.

## Measurements

These are one-way times in microseconds, with a rank on each of two cores of a quiet 32-core EPYC virtual machine. Each is the median and the range of three alternating runs. "Before" is 1319cd44.
The host moves its virtual cores between caches, which explains most of each range.

| | Before | Chunks | Open MPI |
|---|---|---|---|
| 512 KB | 236 (218 to 253) | 132 (69 to 135) | 109 (106 to 112) |
| 1 MB | 389 (343 to 390) | 229 (221 to 234) | 222 (219 to 223) |
| 16 MB | 5,195 (4,613 to 5,408) | 3,183 (3,106 to 3,381) | 3,603 (3,490 to 3,673) |
| 16 MB, buffer-only | 4,518 (4,493 to 5,287) | 5,864 (5,203 to 5,998) | |
| 200 KB, which then went eagerly | 92 (50 to 92) | 90 (52 to 96) | 47 (44 to 47) |

So 1 MB only draws level with the peer. On that host a byte crossed at about 5.3 GB/s, and the agent's turns and the first chunk added about 30 us.

## Where chunks lose

These limits came after that table, and their figures are from a busy host.

- **Buffer-only sends** got slower, and stay with the agent. So do allocations, which the agent has mapped. That was argued, not measured.
- **Long blocks.** With six spare cores, the agent moved 256 MB at 12.3 and 13.4 GB/s, and the ring at 8.4 and 11.0. When two ranks with no spare core swapped 16 MB, the agent took 4.2 and 4.5 ms, and the ring 4.9 and 5.6.
  Up to 4 MB the ring was ahead in all but one of 24 such comparisons. Above that it is now used only without spare cores, for a receiver that has no other operation.
- **128 to 256 KB** went eagerly through the agent, with four copies. The limit within a machine is now 128 KB. 200 KB then took 40 to 51 us between caches, but the old way was not timed beside that.

## Open

- `mincore` calls every page of a file resident if the caller may not write that file. A sender can then wait for such a page under its session's lock, which holds up its own rank.

## The design in detail

[The manual](../docs/data-path.md) keeps only the outline of this. The figures are those of wire version 18.

### Chunks

Any other long message is announced and matched through the agent. If a thread of the application has made the match, and the sender is waiting in the library, the agent leaves its bytes to the two ranks. It keeps those that it moves faster itself: a buffer-only send, an allocation, and over 4 MB if it has spare cores or the receiver has other operations.
They pass through the ring in **chunks** of up to 32 KB, so both cores copy at once. An end gives up if a page is not in memory, or if it falls behind the agent's pace. The agent then moves the rest,
and in either case completes both requests.
