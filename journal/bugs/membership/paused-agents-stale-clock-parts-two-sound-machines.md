# A paused agent's stale clock parted two sound machines

**How it showed.** In `make faults`, machine 0 of the job `full/tight-budgets` was paused for 5 s. A tenth of a second after it woke, the machines 1 and 2 lost each other, though no fault had touched them. They resumed 150 ms later.

**Found by.** `make faults` with the seed 2707002, in one of its 816 faults.

**Cause.** An agent reads its clock once in each round. The pause fell between that and its reading of datagrams, so it answered pings from the end of the pause with the time from before it.
Its next beat was 5 s further on. To each receiver, that meant that its own clock had stood still for 5 s, which used up all its leases. This was inferred from the record, and then staged: six runs of six showed it.

**Fix.** An agent takes no datagram in a round that is half a second old. They stay in the socket for the next round, but for a batch that it was just reading, which is dropped.

**Cost.** One reading of the clock for each datagram. A shorter pause can still put the others' clocks forward by up to half a second.

**Test.** The case of this name.
