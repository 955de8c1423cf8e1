# The windows' thread overflowed its stack beside large thread-locals

**How it showed.** An MPI program with a window dies of SIGSEGV in Orrery's thread `orrery-windows` if its thread-local variables are about as large as a default stack. Under `ulimit -s unlimited`, which Fortran and OpenMP programs commonly run with, that is only 2 MB. It runs under mpirun.

**Found by.** The independent test of assumptions about the host, by a model.

**Cause.** The thread asked for no stack size. The C library takes the thread-local variables out of the stack, and enlarges a default one only so far that a few KB are left. The thread that closes local sockets did the same.

**Why the checks missed it.** The same bug had been fixed in the library's own threads, but in a layer that the components may not use, and its case ran only a native program.

**Fix.** `QuietThread` has moved to `src/base`, and starts every thread in a rank. It adds the thread-local bytes to the stack, blocks signals, and resets the floating-point environment. It also counts the room that the C library keeps for later libraries, where it used to fall back on a default stack.

**Cost.** Each stack takes up to 20 KB more address space.

**Test.** The case of this name, `only_quiet_threads`, and the tests of `QuietThread`.
