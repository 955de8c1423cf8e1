# After a holdup, a near party was awaited as long as a far one

**How it showed.** A rank's messages to itself arrived 0.18 s after its holdup had ended, which is later than [the open bug](../memory/slow-page-delays-its-ranks-other-transfers.md) explains.

**Found by.** The simulation, with `--piles --holdups` and the seed 41430346. Later changes have given that seed another course.

**Cause.** [The `Rota`](../memory/stream-of-slow-pages-starves-a-block.md) had the slow party wait for those that it had invited, for two of the longest round trip among them.
One machine's was taken to be 77 ms. That one came at once, and a near one didn't come at all.

**Fix.** When a party has had its turn, the wait is cut to what those that are left need.

**Cost.** A pass over the waiting parties for each that is served.

**Test.** `Invitations.EachPartyIsAwaitedForItsOwnRoundTrips`.

**Left over.** With `--holdups`, the seed 41580653 had a write of a rank to itself end 0.19 s after its holdup, with and without this fix. That had [another cause](../memory/write-is-late-after-its-ranks-holdup.md).
