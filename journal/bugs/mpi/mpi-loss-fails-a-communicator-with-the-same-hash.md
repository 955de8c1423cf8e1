# A loss failed a communicator with the same hash

**How it showed.** A rank dies, and a communicator that never had it fails, because the hash of its members meets that of one which had. Three ranks suffice: once a collective of ranks 0 and 1 has failed for the death of rank 0, the 126th that ranks 1 and 2 make is broken. Among 13 ranks, a wildcard fails in that way. The sets here fit today's hash.

**Found by.** The independent test of suspected and documented bugs, by a model.

**Cause.** Contexts are hashes of the members. Two sets could share the one for messages, and a new set could get one for collectives that had been closed.

**Why the checks missed it.** It takes sets that were searched for.

**Fix.** The context for messages also depends on which 4,096 numbers the communicator's lies among. A member offers no number whose context it already uses for other members. And [a broken communicator's number](mpi-new-communicator-is-born-broken.md) is never used again.
Posting a falsely failed wildcard again was dropped, as it would lose its place in the order. Beyond the first 32 numbers, two contexts for collectives can still meet, in one pair of 2^23.

**Cost.** Each making sorts its members once more. It was not timed.

**Test.** The case of this name.
