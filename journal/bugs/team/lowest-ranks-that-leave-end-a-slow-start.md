# Lowest ranks that left ended a slow start

**How it showed.** The last three of 40 ranks are to work. Two take 3 s to start, and the third 12 s. The others destroy their Teams right after the join. The team never started.

**Found by.** The author of a related fix, a model.

**Cause.** That of [spares that lead and leave](spares-that-lead-and-leave-end-a-slow-start.md). Here the working ranks are the last to stand for leader, and are not among the 32 that a leaver tells.

**Fix.** The same.

**Cost.** The same.

**Test.** The case of this name.
