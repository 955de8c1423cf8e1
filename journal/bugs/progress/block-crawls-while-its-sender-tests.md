# A local block crawls while its sender tests in a loop

**How it showed.** A rank sends a block to a rank of its own machine, and computes, with a call of `test` every 150 us. The block then moves only at the pace of those calls, 128 KB for each, or 32 KB while the pair has its first ring. At 200 us, 256 MB take 450 ms to 1.7 s, against a bound of about 115 ms. If the sender makes no call at all, they take 65 ms. It is enough that the sender waits for something, such as a halo, at the match.

**Found by.** The independent test of matching and local paths, by a model.

**Likely cause.** RingTransfers::advance (src/core/match/ring_transfers.cpp) writes at most four chunks for each call of the sender's, and either end gives the transfer back to the agent only once nothing at all has moved for 300 us. So any call more often than that keeps a slow transfer with the ranks. PairBroker::begin_transfer leaves them blocks of any length if the agent has no spare core, and up to 64 of 4 MB each otherwise.

**Fix.** None has been tried. The finder's idea: Give up by the rate and not by the last move, for example once a transfer has taken 1 ms longer than its bytes would at 2 GB/s. From the code, a receiver that tests between pieces of compute has the same effect, with a ring's worth for each call.

**Test.** The case of this name, which is marked as open.
