# The slow start of one agent failed a native job

**How it showed.** One machine took 5 s to load its agent, and the others reported it unreachable.

**Found by.** A model that tried the product on the set-ups of ordinary clusters.

**Cause.** Each agent's leases ran from its own start. Only on one host did agents wait for each other, and only until the last had been spawned.

**Fix.** An agent gives a pulse once it is loaded, and waits. The hub lets the job begin when every machine has had that pulse or is gone, or after `--meet-timeout`. Under PMIx a second fence does the same. A longer first lease would have broken promise 4 for a peer that was never spoken to.

**Cost.** One more round trip to the hub, or one more fence, before the ranks begin.

**Test.** The case.
