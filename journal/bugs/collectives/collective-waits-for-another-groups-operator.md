# A collective waits for another group's operator

**How it showed.** While the operator of a reduction that is left alone runs, the rank waits for an allreduce of another group, with a quick operator of its own. That ends only when the first operator returns: its success comes seconds late, and so does its error for a killed member, after over 7 s.

**Found by.** The independent test of recent fixes, by a model.

**Cause.** Since the fix of slow-operator-delays-its-ranks-messages, the progress thread hands every due task that `may_take_long` to the one StepThread, even if that is busy and a thread waits for the task. A tick is enough to make it due. In `handed_over_` it counts as running, so the waiting thread can't take it, as it did before.

**Fix.** The step thread takes one task at a time. The progress thread advances any other itself, as it did before there was a step thread.

**Cost.** Two slow operators at once delay the rank's messages again.

**Test.** The case of this name.
