# An MPI call overflows a small stack

**How it showed.** MPI_Sendrecv dies of SIGSEGV in a thread with a stack of 16 KB, and runs there under mpirun. It takes about 14 KB of stack over Orrery, and 5 KB on Open MPI. An allreduce takes 15 KB against 4. User-level threads often have stacks of this size, and some have no guard page.

**Found by.** The independent test of assumptions about the host, by a model.

**Likely cause.** may_have_absent_page (src/rank/session/placer.cpp) keeps 8 KB of flags on the caller's stack. That is by reading, and it is where mpi-window-thread-overflows-beside-thread-locals was seen to crash.

**Fix.** None has been tried. The finder's idea: Ask mincore in pieces, or keep the flags in the Placer. Document the stack that a call needs.

**Test.** The case of this name, which is marked as open.
