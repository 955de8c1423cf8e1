# A rank that always crashed was recovered for ever

**How it showed.** Under `recover`, a program that fails an assertion in one step never ends. The team goes back to its checkpoint, reaches that step, loses that rank, and goes back again, until somebody stops the job. It needs only that the step lies over 3 s past the checkpoint, which is eight of Larkspur's steps. A crash, a kill for lack of memory and an uncaught `value()` are such failures too.

**Found by.** The independent test of a user's particle code, by a model.

**Cause.** Only generations without a fault counted towards `no_progress`, and a crash is a fault. The launcher's limit is a rate, which a slow round never reaches.

**Why the checks missed it.** The test of a failing program revoked its generation, and didn't die.

**Fix.** A view counts, for each slot, how often its process has died since the base was saved. At ten crashes, or 100 kills in a row, the team ends with `no_progress`, and says why. Cuts and pauses bring no successor, so they don't count. A limit in the launcher was another option, but the crash moves on to each spare in turn, so the time would grow with their number. The first fix had one count for all deaths, and [ended sound teams](one-bad-machine-ends-a-team-that-has-a-spare.md).

**Cost.** A kill for lack of memory can't be told from any other, so it is repeated 100 times, and without end if its victim varies.

**Test.** The case of this name, which ends after 11 failures, and `Deaths.*` in `tests/team/planner_test.cpp`.
