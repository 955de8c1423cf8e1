# Matching in deep queues

**The problem.** A match among 100,000 may cost twice what one among 100 does. The work is the same at any depth, and a test counts
it. But `orrery bench matching` gave ratios of 1.8 to 2.6 on a quiet EPYC, and 2.7 to 4.3 on the shared Xeon of this page, whose last
cache other programs kept full. The difference is cache misses, each of which waits for the one before: the key's place in the table,
the entry, and then the request's record or the payload. The rank has a chain of its own.

**Chosen: look ahead.** Commands, frames and reports come in batches. For up to 32 of them, the agent prefetches all the places, then
all the entries, then what those point to, so the misses overlap (`core/protocol/lookahead.hpp`). The rank does the same for its
requests, and the provider for its own. Agent and rank do so only from 8,192 entries, and the agent never for a lone command.

Medians of seven alternating runs on four cores, at a load of 45 to 60 on 32. Each cell is us among 100, us among 100,000, and the
median of the runs' ratios.

| | Messages wait | Receives wait | Through MPI: messages | Through MPI: receives |
|---|---|---|---|---|
| Before | 0.49, 1.58, **2.96** | 0.20, 0.83, **4.07** | 0.49, 1.25, **2.70** | 0.27, 1.17, **4.31** |
| After (696f25d) | 0.47, 0.90, **1.89** | 0.17, 0.43, **2.43** | 0.42, 0.72, **2.05** | 0.25, 0.69, **2.75** |
| The same, with the sender mended (see below) | 0.48, 0.84, **1.77** | 0.18, 0.38, **2.14** | 0.34, 0.67, **1.98** | 0.25, 0.68, **2.69** |

A deep match takes 40 to 55% less, and a shallow one no more. On that host the target is still missed where receives wait. What is left
in the profile is spread thin: about 150 ns of the agent's lookahead, and stores that miss. Through MPI, the rank also walks Open MPI's
request, which is cold too. Single runs differ by a third. MPICH, in one run, took 894 and 575 us for a deep match.

## On the way

- **A first version gained almost nothing.** It looked ahead at every 32nd command, from the first, when there was seldom a second to see.
  It missed the sends that are matched as their command is read. And GCC may take a function that only prefetches for one with no effect,
  and drop its calls, so `prefetch_line` has an empty `asm` in it. The three were mended together.
- **Arrivals miss too.** While messages are matched, the sender is already replacing them, and each needs a place in every view. Those
  places are prefetched now, and so is the sender's own record.
- **Two hot spots were loads from the stack.** They could not be forwarded from the stores before them, and so waited for all earlier
  stores, among them those to the report ring. The ring's writer now takes its lines a kilobyte ahead (452d1f1). That took a deep match
  among receives from 0.47 to 0.41 us, and 16 B one way on one machine from 0.65 to 0.56.
- **Huge pages** for every heap (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) gained up to 18% on the way, and nothing that we could see
  at the end. They would also round every budget up to 2 MB. Not kept.
- **Prefetching all of Open MPI's request**, twelve lines around its context: 0.75 us against 0.63 with one line. Not kept.
- **The benchmark timed its own sender.** Where receives wait, the sender took its handles and payloads from tables of 100,000, and
  needed 54 us for 100 posts instead of 12, though it has nothing waiting. It now uses its first hundred slots (371b6f9), for every
  library. The table has both versions. The receiver's handles and buffers are as cold as before.

## What the views weigh

Receiving by wildcards at the envelope cap grew the agent by 200 to 209 MB, where 195 are allowed. The two views that this builds account for 30 MB of the 67 that it added.
Much of the rest was vectors that double, and leave their earlier selves in the heap. Weighed alone, a queue took up to 113 B an envelope with one view, and 180 B with three.

- **Chosen** (f69d803). Links, stamps and tables grow a chunk at a time, and a table is rehashed in place, by a quarter. Vacant envelopes are chained through themselves. A view by tag
  also serves receives that name a source, until one has to pass more than eight others, so distinct tags are indexed once. That gives at most 77 and 93 B, and 177 to 180 MB in the incast.
- **A budget for views,** past which receives walk the queue or evict a view, would be a hard bound. But shapes that alternate would then cost a million steps each, on the
  thread that serves the whole machine. Argued, not built.
- **The wrong guess** was that a table could stay up to three quarters full. Growing in small steps keeps it near that limit, and a deep match among receives went from 0.44 to 0.50 us.
  Half full, it was 0.45. So the receives' table is at most half full, and a view's two thirds.

Medians of 61 alternating runs on a shared host, before and after: 0.75 and 0.75 us among 100,000 messages, and 0.61 and 0.62 us among as many receives.
