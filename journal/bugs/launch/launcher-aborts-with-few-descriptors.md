# The launcher aborted with few descriptors

**How it showed.** Under `ulimit -n` of 8 to 12, a process of `orrery run` aborted on an invariant.

**Found by.** The audit of 99c9612.

**Cause.** The event loop did not check its own descriptors, nor the one for signals.

**Fix.** A loop remembers the first thing that the system refuses it, and stops. Its process gives that reason, and exits with 1.

**Cost.** None.

**Test.** The case, which tries every limit from 5 to 40.
