# Open MPI has wrong answers of its own

**How it showed.** Of the 34 programs in `tests/cases/mpi-programs/peers.c`, 16 go wrong over Orrery, and three more on Open MPI's own transports. Each of them
goes wrong under a plain `mpirun` too. [docs/mpi.md](../docs/mpi.md#what-open-mpi-itself-gets-wrong) names them.

**Found by.** The audit of 99c9612.

**Cause.** Open MPI 4.1.4's collectives, operators, datatypes and files, and for the three its component `ob1`.

**Fix.** [`read_all_past_end` is fixed](mpi-collective-read-counts-past-the-end.md). None for the other 15, which no choice of messaging component changes. It would take collectives and datatypes of our own, or a later Open MPI.
`--mpi-transport orrery` avoids the three.

**Cost.** None.

**Test.** `tests/cases/open-mpi-has-wrong-answers-of-its-own`, which is marked as open.
