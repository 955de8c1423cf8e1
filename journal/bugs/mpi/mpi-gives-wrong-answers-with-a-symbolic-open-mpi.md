# MPI gave wrong answers with an Open MPI that was linked with -Bsymbolic

**How it showed.** With such a build, rank 0 printed a notice, and datatypes then had Open MPI's wrong sizes and layouts.

**Found by.** The review of known issues, by a model.

**Cause.** Functions were wrapped only through the global offset table, which such a library doesn't use for its own.

**Why the checks missed it.** No test had such a build. The case now makes one, by rewriting a copy of the library.

**Fix.** Where the table has no entry, each `call` and `jmp` whose distance leads exactly to the function is given the wrapper's. That is for x86-64. Where a correction still can't be made, `MPI_Init` fails and says why. Only failing was the simpler option, but would have left such systems with no MPI.

**Cost.** Such a library's code is scanned once for each wrapped function, which was not timed.

**Test.** The case of this name.
