# A block that lags is late behind another machine's burst

**How it shows.** In the simulation at 1 Gbit/s, a block of 4 MB comes in while the port's other direction is full, so its fetches are slow. Just after it would ideally have ended, another machine sends 24 blocks to the same one. It takes 1.54 of its bound.

**Found by.** The developer, as what remains of [the same within one machine's transfers](block-that-lags-is-late-behind-a-later-burst.md).

**Cause.** Machines share a port by their numbers of transfers, so the block gets a 25th of the link for what it has left.

**What was tried.** Four other ways of weighing the machines, whose numbers are on that page. None cured it. One order for all of a port's transfers would, at the receiver. The sending port would need the same order, across receivers that know nothing of each other. That was not built.
A burst of shorter transfers from the block's own machine has the same effect, since the order knows the bytes that have been served, and not the time.

**The lag matters more than the shares.** A fetch waits behind the blocks that go the other way, and the window takes that for a queue of its own, so a port that is busy both ways carries less than its rate.
With Poisson arrivals of blocks of up to 4 MB at 85% of 1 Gbit/s, 198 of 3,000 were late among three machines, and 321 among six. When the simulated ports let control frames pass the slices, as an emulated card does, none of 1,500 was.
On those ports, five further weightings by a transfer's age, progress or remainder gave 9 to 45 transfers over 0.6 of their bound, against 26. So a window should follow the delay of one way only, which needs the source's time in each slice. That was not built.

**Test.** The case of this name, which is marked as open.
