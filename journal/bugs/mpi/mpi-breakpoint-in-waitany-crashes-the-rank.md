# MPI: breakpoint in waitany crashes the rank

**How it showed.** Under gdb, `break MPI_Waitany` before MPI_Init makes the rank die of SIGILL inside that function, if it has stopped anywhere else in between. Under mpirun it stops there and goes on. MPI_Testany, MPI_Request_get_status and MPI_Intercomm_create are patched in the same way.

**Found by.** The independent test of assumptions about the host, by a model.

**Likely cause.** redirect (src/mpi/pml/redirection.cpp) writes a jump over the function's first bytes, where gdb has its breakpoint. gdb later puts back the byte that it had saved, which breaks the jump.

**Fix.** None has been tried. The finder's idea: Redirect the program's calls without changing code, as `interpose` does. Or put the jump behind a first instruction that holds a breakpoint. At the least, say in mpi.md that those breakpoints must be set after MPI_Init.

**Test.** The case of this name, which is marked as open.
