# A leave hid the loss of a collective's last step

**How it showed.** A member's allreduce succeeded just after a cut had begun, and its partner failed for want of its last message. The cut healed, and the member's leave succeeded too. While the cut lasted, a leave failed already.

**Found by.** The independent check of the core's promises, by a model, beside [a related bug](leave-drops-the-last-step-of-a-collective.md).

**Cause.** A short step counts as done once it is in a direct connection. The leave waited for such steps, and ignored how they ended.

**Fix.** The leave fails with the cause of that loss. It doesn't if the program has acknowledged that peer's return, or has had `group_broken` from a collective since the step. A receiver that has died, left or closed the context does not count.

**Cost.** None.

**Test.** The case of this name.
