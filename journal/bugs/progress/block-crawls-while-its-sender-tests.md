# A local block crawls while its sender tests in a loop

**How it showed.** A rank sends a block to a rank of its own machine, and computes, with a call of `test` every 150 us. The block then moves only at the pace of those calls, 128 KB for each, or 32 KB while the pair has its first ring. At 200 us, 256 MB take 450 ms to 1.7 s, against a bound of about 115 ms. If the sender makes no call at all, they take 65 ms. It is enough that the sender waits for something, such as a halo, at the match.

**Found by.** The independent test of matching and local paths, by a model.

A receiver that tests does the same if its ring is small: with a budget of 1 MB and a test every 60 us, 4 of 15 blocks took 140 to 430 ms. With a ring of 512 KB it did not show.

**Cause.** `RingTransfers::advance` writes at most four chunks for each call of the sender's, and either end gave the transfer back to the agent only once nothing at all had moved for 300 us. So any call more often than that kept a slow transfer with the ranks.

**Fix.** Either end also gives up once the transfer is 10 ms behind a pace of 4 GB/s, which the endpoint's transfers share. That is about what the agent moves here, and rings move 5 to 7 GB/s. The blocks of the case then take 52 to 63 ms.
The finder's 2 GB/s would let 256 MB take 128 ms, which is over the bound. A limit on the time alone would take all long blocks from the rings, though those are quicker when both ends wait.

**Cost.** Where rings are slower than 4 GB/s though both ends wait, the agent moves the rest of a long block.

**Test.** The case of this name, and `PairRings.LeaveABlockToTheAgentWhenBothEndsOnlyTestNowAndThen`.
