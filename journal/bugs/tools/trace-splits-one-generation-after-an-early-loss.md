# A trace splits one generation after an early loss

**How it showed.** A team loses a rank before any step is marked. The next generation's three ranks take ten steps each, at different times, and the trace reports 30.

**Found by.** The independent test of a fix, by a model.

**Cause.** [That fix](trace-loses-steps-when-spares-replace-all-workers.md) parted the marks by time after any recovery, also where only one generation had marked.

**Fix.** It does so only if more endpoints have marked than the last generation has ranks. Where several generations have marked, they are still told apart by time alone.

**Cost.** None.

**Test.** The case of this name.
