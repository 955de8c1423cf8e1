# A stale floating-point flag crashed a barrier

**How it showed.** A program has made a NaN of `long double`, before its join or in a reduction. Later it clears its flags and enables the trap. A plain barrier, which has no arithmetic, then kills the rank with SIGFPE if its steps run on the progress thread. No handler sees the signal.

**Found by.** The independent test of assumptions about the host, by a model.

**Cause.** A thread took over the starter's masks, and kept its own flags. The x87 unit traps as soon as a raised flag is unmasked.

**Why the checks missed it.** No test enabled a trap.

**Fix.** `FloatModes::Use` saves the whole environment and clears the flags before it sets the modes. A barrier sets none. Masking all traps within reductions was rejected, as a program that enables them wants to hear of its NaNs.

**Cost.** Saving the environment is slower than saving the modes, but happens only for reductions on another thread or under other modes. Not measured.

**Test.** The case of this name.
