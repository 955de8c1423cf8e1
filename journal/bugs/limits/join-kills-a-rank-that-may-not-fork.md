# A join kills a rank whose filter forbids a fork

**How it showed.** A rank whose seccomp filter kills for a new process, and allows threads and splice, dies of SIGSYS in its join.

**Found by.** The independent test of the fixes to withdrawals and collectives, by a model.

**Cause.** child_survives in src/ipc/call_filter.cpp forks the rank to try splice, which is itself a call that filters kill for.

**Fix.** A rank never tries. One whose filters are not its agent's goes without couriers, which costs its blocks a copy.

**Cost.** Such a rank's blocks take one more copy, even if its filter would allow `splice`. The time was not measured.

**Test.** The case of this name, which fails without the fix.
