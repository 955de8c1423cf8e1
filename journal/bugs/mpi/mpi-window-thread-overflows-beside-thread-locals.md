# MPI: window thread overflows beside thread locals

**How it showed.** An MPI program with a window dies of SIGSEGV in Orrery's thread `orrery-windows` if its thread-local variables are about as large as a default stack. Under `ulimit -s unlimited`, which Fortran and OpenMP programs commonly run with, that is only 2 MB. It runs under mpirun.

**Found by.** The independent test of assumptions about the host, by a model.

**Likely cause.** Service::start_thread (src/mpi/osc/service.cpp) asks for no stack size. The C library takes the thread-local variables out of the stack, and enlarges a default one only so far that a few KB are left. limits/keeper-overflows-its-stack-beside-thread-locals was the same mistake.

**Fix.** None has been tried. The finder's idea: Start it as a QuietThread, which adds those bytes. QuietThread::start falls back on the same default after EINVAL.

**Test.** The case of this name, which is marked as open.
