# A halo waited behind many machines on long links

**How it showed.** At 1 Gbit/s and a round trip of 10 ms, 499 machines each exchange eight messages of 8 KB with one machine. A halo that follows takes 3.4 times its bound. Fewer machines with longer bursts do the same.

**Found by.** The developer, while fixing [the same on short links](halo-waits-behind-small-messages-of-hundreds-of-machines.md).

**Cause.** On a link with a round trip of over 4 ms, a stream's first window is up to 2 MB, whatever the job's size. No sender knows whether it is alone. If it started from its share of 4 KB, a lone burst of 2 MB would need nine round trips, and be late instead.

**Fix.** The window stays as it is, but payloads past the machine's share stay behind their envelopes, and the receiver fetches them through the stream. That takes one more round trip, and no lane. The share grows with what has come back on time.

That alone cured the case, but not a halo that came some milliseconds later. The receiver divided its allowance only among the sources that had more to ask for, so each that came by itself got all of it. On long links it now counts all that have something under way.
A fixed allowance then made fast links late, so it too grows with what has come back on time, and starts from half as much. These are the worst times over the bound in the simulation, for messages of 8 KB and eight later halos:

| Senders x messages, round trip, Gbit/s | Before | Payloads stay behind | And a fixed allowance | **And one that grows** |
|---|---|---|---|---|
| 8 x 256, 10 ms, 1 | 1.93 | 1.53 | 0.66 | 0.56 |
| 64 x 32, 10 ms, 1 | 1.93 | 1.53 | 0.67 | 0.58 |
| 499 x 8, 10 ms, 1 | 3.44 | | 0.95 | 0.79 |
| 64 x 32, 50 ms, 1 | 1.19 | 0.92 | 0.92 | 0.88 |
| 64 x 128, 10 ms, 100 | 0.41 | | 1.24 | 0.63 |
| 64 x 64, 50 ms, 10 | 0.64 | | 0.73 | 0.95 |
| 1 x 256 in a job of 65, 100 ms, 10 | 0.62 | 0.79 | 0.79 | 0.79 |
| 1 x 2,000 in a job of 65, 50 ms, 10 | 1.68 | 1.15 | 1.15 | 1.15 |

The last row is [another bug](burst-of-small-messages-outgrows-a-long-link.md).

**Cost.** On such links, what a first burst has past its share takes one round trip longer, and a fetch for each message. Under `long-haul`, bursts of 6,000 halos of 744 B took 60 to 77 ms in place of 25 to 35, of about 110 allowed.
That was a job of four machines, which has since been exempted, as its first windows together are harmless. Larger jobs pay this.

**Test.** The case, and `Fairness.HalosPassTheBurstsOfManyMachinesOnLongLinks`.
