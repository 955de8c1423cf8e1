# A large world's error named nobody

**How it showed.** In a world of over 128 ranks, a rank that hears of a loss from others fails with "MPI_ERR_OTHER: known error not in list", which names nobody. After a cut that is every rank at neither end. Among 70 machines of which one crashed, it was 124 of 138 ranks, as the machine's neighbours notice first.

**Found by.** The independent test of stress and long jobs, by a model.

**Cause.** A notice of the relay held only the revoked set.

**Why the checks missed it.** They read the error's text only in small worlds.

**Fix.** It also carries its first sender, and the members that this has lost. Those are named, or the sender if the receiver is across the cut from it.

**Cost.** A notice is twice as long: 1 KB among 4,000 ranks.

**Test.** The case of this name.
