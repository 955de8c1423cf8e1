# A receive past the cap on envelopes is late

**How it showed.** A rank at its cap asked for a message that lay 400,000 back in its sender's line. The receive took 265 ms at 1 Gbit/s, with a bound of 52. It got the right message.

**Found by.** The fault plan `piles-with-long-lines`, and the audit of 99c9612.

**Cause.** The sender [shows its envelopes one by one](matching-past-the-cap.md), 40 B there and 16 B back for each.

**Still open.** No change of constants removes this, as showing that line takes 128 ms of the link. The receive's pattern would have to go to the sender, and be looked up in an index there. That has not been tried.

**Test.** `tests/cases/receive-past-the-envelope-cap-is-late`, which is expected to fail.
