# A thread that probed in a loop kept its core

**How it showed.** With a rank on each of four cores, and a second thread in each rank that probed in a loop, a round trip of 8 B took 16 to 25 ms. Before the matcher moved into the rank, it took 0.1 ms.

**Found by.** A tester, who compared ways of waiting before and after that move.

**Cause.** A probe used to wait for the agent's answer, and gave up its core in that wait. The rank's own matcher answers at once, so the loop ran to the end of its time slice.

**Fix.** A probe or claim that doesn't wait counts as a test, and a loop of tests already lends or yields its core. These are the median round trips of three alternating runs on a busy host, in us:

| | Ranks on four cores | Before | After |
|---|---|---|---|
| The receiver probes, and then receives | 4 | 116 to 144 | 73 to 89 |
| | 12 | 221 to 4,680 | 264 to 329 |
| The receiver waits, and another thread probes | 4 | 15,980 to 24,940 | 348 to 400 |
| | 12 | 35,594 to 46,312 | 274 to 291 |

The first attempt counted only the probes that missed, and made the first line 654 us. The likely reason is that `PollPolicy` then takes the end of each streak for compute, and so lends ever later.

**Cost.** A clock reading for every fourth probe that misses. Beside spare cores, neither probes nor tests yield, so two threads on one core still take turns by time slices there.

**Test.** The case of this name, which counted no yield without the fix, and 314,422 with it.
