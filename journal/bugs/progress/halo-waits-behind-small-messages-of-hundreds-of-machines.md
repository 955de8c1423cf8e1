# A halo waited behind the small messages of hundreds of machines

**How it showed.** At 1 Gbit/s, 499 machines each exchanged eight messages of 8 KB with one machine. Halos that followed took up to 1.95 of their bound. With 320 machines it was 1.2, and with 200 they were on time.

**Found by.** The developer, while fixing a related bug.

**Cause.** A stream's first window [shrinks with the job](halo-waits-behind-eager-payloads-of-many-machines.md), but then had 208 B added for each microsecond of the round trip. That was 20 KB here, so three messages of each machine went
eagerly and not one: 12 MB, or 100 ms. A trace shows that the slices behind them were taken for silent after 25 ms, and that this kept the queue long. But that only followed from it.

**Fix.** With a round trip of up to 4 ms, the first window stays within half of the machine's share. Halos take 0.66 of their bound, or 0.78 if the messages have no receives. [Longer links](halo-waits-behind-many-machines-on-long-links.md) needed another fix.

**Cost.** A burst needs more round trips to open its window. In a job of 302 machines with a round trip of 3.9 ms, a lone burst of 8,000 messages of 1 KB takes 0.89 of its bound.

**Test.** The case, and `Fairness.HalosPassTheBurstsOfManyMachinesOnLinksOfAFewMilliseconds`.
