# A duplicate gets a context that predecessors broke

**How it shows.** Ranks 0 and 1 make a duplicate of their own, die and are restarted. The next duplicate of all three ranks has that same context in about half of the jobs, and its first barrier fails with `group_broken` at every member. The duplicate after that works.

**Found by.** [The last check](../../the-last-check.md), as *a collective blamed a member without a fault*. With the seed 14004000, seven of eight ranks had been restarted. A split succeeded everywhere, and both of its groups failed at once.

**Cause.** This is inferred from the contexts that the case prints, and not from the source. A process counts its contexts up from a random one, and the members of a call take the greatest. Rank 2 was not in the pair's call, so its next context is the one that the pair took. The successors don't know that, and draw smaller ones.

**What would mend it.** A random step between one context and the next would make such a meeting unlikely. That was not tried.

**Test.** The case of this name, which is marked as open.
