# Allreduce rounds by a later mode

**How it showed.** Every member starts an allreduce while rounding to nearest, and changes the mode before it waits. A member whose steps run inside the start, or on the progress thread, rounds to nearest. One whose steps run in its own wait or test uses the new mode. So the members of one allreduce succeed with different bits, and which member gets which depends on timing.

**Found by.** The independent test of collectives and layouts, by a model.

**Likely cause.** src/rank/collective/collective.cpp, Collective::take_steps applies `starters_modes_` only on other threads. It takes for granted that the starter still has them. A new thread that has been given the id of a starter which has ended would be taken for it too.

**Fix.** None has been tried. The finder's idea: Compare the modes instead of the threads' ids, or skip the switch only in the advance that is part of the start, and for calls with no reducer.

**Test.** The case of this name, which is marked as open.
