# MPI: finalize in a global destructor crashes

**How it showed.** A program that only calls MPI_Init in main, and MPI_Finalize in the destructor of a global object, dies of SIGSEGV there, on both transports. So does one that gives `atexit` its handler before MPI_Init. With a nonblocking collective in that place too, the heap is damaged, and the rank can abort or hang. All run under mpirun.

**Found by.** The independent test of assumptions about the host, by a model.

**Likely cause.** liborrery-mpi.so is loaded inside MPI_Init, so `exit` destroys its globals before any older object of the program. MPI_Finalize then walks the freed vector `rewrites` (end_interpositions in src/mpi/interposition.cpp), and stores through what it finds there.

**Fix.** None has been tried. The finder's idea: Give the components no globals with destructors. The others are `arrivals` and `active` (coll/request.cpp), `first_environment` (osc/component.cpp), `unchecked` (io/checks.cpp) and `in_use` (io/open_file_locks.cpp). A test could demand that the file imports no __cxa_atexit.

**Test.** The case of this name, which is marked as open.
