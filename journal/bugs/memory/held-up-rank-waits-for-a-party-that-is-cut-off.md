# A rank that was held up waits for a party that is cut off

**How it shows.** In the seed 61060951 of `--holdups`, a rank's message to itself ends 150 ms after its holdup, at a tick. Its machine is cut off meanwhile.

**Found by.** The simulation, in one of some 100,000 such seeds.

**Cause.** Inferred from the times. The holdup has put off a fetch of the other machine. [The `Rota`](stream-of-slow-pages-starves-a-block.md) keeps that one's turn for two round trips and 20 ms, and the wait ends only at a tick.

**Why it stayed open at first.** A machine that has just been cut off looks like one that is about to come, and without its turn a stream of slow pages starves it.

**Fix.** [The copy queue](../../the-copy-queue.md) has replaced the `Rota`. Those who wait for a rank's memory now wait at that rank, so no turn is kept for anybody who has yet to come.

**Cost.** See that page.

**Test.** `AfterASlowPage.NobodyWaitsForAMachineThatIsCutOff`, which the case of this name runs.
