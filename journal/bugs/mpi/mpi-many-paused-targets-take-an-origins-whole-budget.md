# Many paused targets take an origin's whole budget

**How it shows.** 34 targets are stopped, with 256 KB of accumulates under way to each. The origin's atomic on a live target waits out the stop.

**Found by.** The independent test of [the fix for one target](mpi-paused-target-takes-an-origins-whole-budget.md), by a model.

**Cause.** A target that owes no answer gets room only up to twice the budget, and each silent one takes a part of that.

**Why it is open.** No fix was built. Room for every such target would let the origin's memory grow with the size of the window.

**Test.** The case of this name, which is expected to fail.
