# A breakpoint in MPI_Waitany crashed the rank

**How it showed.** Under gdb, `break MPI_Waitany` before MPI_Init makes the rank die of SIGILL inside that function, if it has stopped anywhere else in between. Under mpirun it stops there and goes on. MPI_Testany, MPI_Request_get_status and MPI_Intercomm_create are patched in the same way.

**Found by.** The independent test of assumptions about the host, by a model.

**Cause.** A jump was written over the function's first bytes, where the debugger had its breakpoint. The debugger later put back the byte that it had saved.

**Why the checks missed it.** No test ran a rank under a debugger.

**Fix.** Where those bytes hold a breakpoint, the jump goes behind a preamble. That has, at the breakpoint's place, a harmless instruction which begins with the byte that the library's file has there. So the breakpoint still stops the program. If no such instruction is known, `MPI_Init` fails and names the breakpoint.

Two options were argued against. Rewriting the callers' tables would miss pointers that were taken earlier, and the breakpoint would never be hit. Keeping the real first instruction needs a decoder.

**Cost.** None without a debugger. It is written for x86-64 only.

**Test.** The case of this name.
