# A paused target took an origin's whole budget

**How it showed.** One thread accumulates 8 MB into a rank whose machine is paused for 1.2 s. Another thread's atomic on a live rank waited for the whole pause.

**Found by.** The independent test of MPI, by a model.

**Cause.** A window's targets share the origin's budget of 4 MB, and one of them could hold it all.

**Fix.** A target that owes no answer gets room up to twice the budget. So the others go on, though a long access to one of them then waits for each answer in turn.

**Cost.** An origin may have 8 MB under way in a window instead of 4.

**Test.** The case of this name. It holds the target until the atomics are over, so it depends on no timing.
