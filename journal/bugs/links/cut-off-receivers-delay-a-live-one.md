# Receivers that were cut off delayed a live one

**How it showed.** Fifty machines asked one machine for blocks and were cut off. Its message of 300 KB to a live machine then took 2.5 times its bound at 25 Gbit/s, and one of 1 MB took 5.4 times with a round trip of 10 ms.

**Found by.** Reading the code, after [the same bug at the receiving port](cut-off-senders-delay-a-live-one.md). The simulation then showed it.

**Cause.** Each silent machine took its turn at the sending port's window, and held its part for 25 ms and four round trips. With no traffic, only a tick noticed that this time was up.

**Fix.** Once a receipt is 10 ms overdue, the machines that wait are probed in the control stream, each at most every 25 ms. One that answers on time may use the silent holders' part of the window, and those that have not
answered then take no turn until they do. While slices wait, the agent looks at the port every 4 ms. The two take 0.23 and 0.68 at worst.

**Cost.** The receipt has a new field. A port that is slow or crowded sends and gets a frame of 16 B for each waiting machine every 25 ms.

**Test.** `Fairness.LiveReceiversPassThoseThatAreCutOff`.
