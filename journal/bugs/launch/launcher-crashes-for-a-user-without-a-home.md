# The launcher crashed for a user without a home

**How it showed.** For a user id with no account and with `HOME` unset, `orrery run -- echo` ended with "the process that ran machine 0 was killed by SIGSEGV". With either of the two it ran, and so did a native program.

**Found by.** A tester of the operator's tools.

**Cause.** The PMIx server crashes as it starts if it finds no home folder. Open MPI's own `mpirun` crashes for such a user too.

**Fix.** For such a user, a launcher that will start the server sets `HOME=/`.

**Cost.** The ranks inherit that.

**Test.** The case of this name.
