# A long access starved behind waiting ones

**How it showed.** Over a link with a round trip of 10 ms, a rank kept eight atomics in flight to pages that each took 20 ms to come in. Its write of 1 MB, or its read or write of 64 KB, to resident memory of the same target waited until the atomics stopped. Before [the `WaitingRoom`](../memory/accesses-to-untouched-huge-pages-take-a-round-trip-each.md) it took under 0.3 s.

**Found by.** A tester of that change.

**Cause.** Those that wait at the target begin each holdup as soon as the last has ended, so a refused access never finds a gap. The [`Rota`](../memory/stream-of-slow-pages-starves-a-block.md) owed it no turn, as all accesses of one origin were one party. A fetched write can't wait in the room, and one that was longer than the space left was never let in.

**Fix.** On a long link, an origin's fetched writes are a party of their own. And the room takes an access of any length while its line holds less than 64 KB.

**Cost.** A line can exceed 64 KB by one access. The small accesses pause for a round trip for each such write.

**Test.** `tests/cases/long-access-starves-behind-waiting-ones`.
