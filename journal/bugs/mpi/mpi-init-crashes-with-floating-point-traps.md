# MPI_Init crashed in a program that traps floating-point exceptions

**How it showed.** An MPI program that traps floating-point exceptions, such as any built with `gfortran -ffpe-trap=invalid,zero`, dies of SIGFPE inside MPI_Init under `orrery run`, on both transports. It runs under mpirun. Without traps the flags stay raised, so each rank of a Fortran program that ends with STOP prints that IEEE_INVALID_FLAG and IEEE_DIVIDE_BY_ZERO are signalling.

**Found by.** The independent test of assumptions about the host, by a model.

**Cause.** The launcher gives ranks the topology as XML. hwloc read that with libxml2, which makes its infinities by dividing by zero.

**Why the checks missed it.** No test enabled traps, or looked at the flags.

**Fix.** Ranks get `HWLOC_LIBXML_IMPORT=0` unless the user has set it, so hwloc uses its own parser.

**Cost.** A program that has hwloc read XML of its own gets that parser too.

**Test.** The case of this name, and the tests in `tests/guest`.
