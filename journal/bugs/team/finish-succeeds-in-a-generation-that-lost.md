# `finish` succeeded in a generation that had lost

**How it showed.** Rank 0 is stopped for 5 s in the job's last phase. Generation 1 is revoked, `finish` fails at its other ranks, and generation 2 repeats the phase and ends the team. The woken process then reaches its own `finish` in generation 1, and that succeeds too. So two processes are each rank 0 of "the" generation that finished. If they then adopt their results, as by renaming the files that have their number(), the discarded ones come last and stay.

**Found by.** The independent test of teams, by a model.

**Cause.** `finish` succeeded whenever the team had finished, in whichever generation.

**Why the checks missed it.** The tests looked at the team's outcome, and not at what `finish` gave a process that had been left behind.

**Fix.** It succeeds only if the last checkpoint is of its own view. `Ended` names that view, since a process may hear of the end without learning of any later one. The simulation checks that all processes name the same view, and that all its slots had finished.

**Cost.** Four bytes in `Ended`.

**Test.** The case of this name, and `Recovery.AStaleGenerationAnswersOnlyForItself`, which is in C.
