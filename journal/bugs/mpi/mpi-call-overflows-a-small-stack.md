# An MPI call overflowed a small stack

**How it showed.** MPI_Sendrecv dies of SIGSEGV in a thread with a stack of 16 KB, and runs there under mpirun. It takes about 14 KB of stack over Orrery, and 5 KB on Open MPI. An allreduce takes 15 KB against 4. User-level threads often have stacks of this size, and some have no guard page.

**Found by.** The independent test of assumptions about the host, by a model.

**Cause.** `may_have_absent_page` in src/rank/session/placer.cpp kept 8 KB of flags on its caller's stack.

**Why the checks missed it.** A thread's default stack is megabytes long.

**Fix.** It asks the kernel about 512 pages at a time. How much stack the deepest call now needs has not been measured.

**Cost.** A system call for each 2 MB over which a buffer is spread, where one did for 32 MB. Not measured.

**Test.** The case of this name.
