# A leaver passes a row's failure to all rows

**How it showed.** Two disjoint rows work in the world's context. One fails, and its ranks return at once. The other row's barriers then fail for good. If the failed row stays, the other goes on.

**Found by.** The author of [a related fix](late-member-passes-a-large-halfs-failure-to-the-other.md), a model. That case failed now and then until its failed half waited 2 s. This one has a dropped barrier in place of the kill, so it needs no race. That the two have one cause was read from the code.

**Cause.** A world that has had a collective, and is dropped while its context is closed, bids farewell to its members unless a known loss has broken it. It can't tell whether they are waiting in a collective of the world.

**Fix.** None has been tried. The rule that a failure in one group of a context breaks them all allows it. Without the farewell, members that do wait in the world would hear of the failure later.

**Cost.** None.

**Test.** The case of this name, which is expected to fail.
