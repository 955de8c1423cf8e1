# A stopped steward lets two attempts run

**How it showed.** Under `--on-failure rerun`, a machine was cut off, and its steward alone was stopped. Its ranks ran on for 15 s, and the next attempt began after 8.5 s. Both could write the same restart files.

**Found by.** A model that tried to break reruns.

**Cause.** Only the steward enforced the attempt's lease.

**Fix.** The attempt's own launcher repeats its note to the steward, and kills its ranks once the notes of a whole lease lie unread. It writes none while it is paused itself, so a suspended job goes on.
A timer of the kernel's that kills the steward would have ended such a job too.

**Cost.** Four short writes a second on each machine.

**Test.** The case of this name.
