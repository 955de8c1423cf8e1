# Rank that always crashes is recovered for ever

**How it showed.** Under `recover`, a program that fails an assertion in one step never ends. The team goes back to its checkpoint, reaches that step, loses that rank, and goes back again, until somebody stops the job. It needs only that the step lies over 3 s past the checkpoint, which is eight of Larkspur's steps. A crash, a kill for lack of memory and an uncaught `value()` are such failures too.

**Found by.** The independent test of a user's particle code, by a model.

**Likely cause.** The count for `no_progress` (src/team/protocol) leaves out generations that lost a member. The only other bound, --restarts-per-minute, is a rate, which a round of over 3 s never reaches. This follows from the documents and the job's output.

**Fix.** None has been tried. The finder's idea: Also count the generations that start from one checkpoint and lose a rank to its own exit or signal, and give up after about ten. Or give the launcher a limit on the restarts since the last confirmed checkpoint. `--on-failure restart` has only the rate too.

**Test.** The case of this name, which is marked as open.
