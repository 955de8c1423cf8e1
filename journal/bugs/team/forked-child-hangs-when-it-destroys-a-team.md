# A forked child hung when it destroyed a team

**How it showed.** A rank of a team forks. The child uses no handle, and returns from main. It never ends, so a parent that waits for it hangs too.

**Found by.** The independent test of teams, by a model.

**Cause.** The destructors took the driver's mutex, joined its thread and destroyed conditions on which that was waiting. A child has no such thread.

**Why the checks missed it.** The tests of forks had no team.

**Fix.** The driver has a `ForkGuard`. A child neither calls nor destroys it, nor what a generation holds.

**Cost.** None.

**Test.** The case of this name, and `Recovery.AStaleGenerationAnswersOnlyForItself`, which is in C.
