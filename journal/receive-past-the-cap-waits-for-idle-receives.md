# A receive past the cap waits for idle receives

**How it showed.** A rank had 400,000 receives posted for which nothing was sent. Each time that it reached its cap, an empty message for a newer receive took 134 to 181 ms at 1 Gbit/s, with a bound of 52. With 1,000 idle receives it took under 1 ms.

**Found by.** A tester of the cap on envelopes.

**Cause.** Each hold begins [a series](receive-past-the-envelope-cap-is-late.md), which tells the sender of every receive that waits, oldest first, at 40 B each. No receive gets a message from that machine until it has been told.

**Still open.** No fix was tried. The picks are right only because the searches come in the order of posting, so the newer receive can't simply be told first.
Showing the envelopes, as was done before, is quick here and late for a long line. A fix would have to choose between the two by which side has fewer.

**Test.** The case of this name, which is expected to fail.
