# An accumulate rounded as its target had at its first window

**How it showed.** An accumulate to a rank that computes is worked out with the floating-point modes which that rank had when it made its first window. Both ranks round to the nearest, and 1 + 1e-30 still gives more than 1.

**Found by.** The independent test of the clients and connectors, by a model.

**Cause.** The target worked it out with the modes of whichever thread took the record. The windows' thread had those of its maker.

**Why the checks missed it.** None changed the rounding.

**Fix.** The record carries the origin's modes, which an accumulate by loads and stores has anyway. Traps are off meanwhile, and the target's flags are restored. Giving the thread the default modes passed the case, but left the result to depend on who took the record.

**Cost.** Each record has 8 B more, and the target saves and restores its floating-point state for each accumulate. Neither was timed.

**Test.** The case of this name, and `MpiWindows.AnAccumulateRoundsAsItsOriginDoes`.
