# MPI_Comm_spawn was refused only at its root

**How it showed.** With errors returned, the root of `MPI_Comm_spawn` got an error, and every other rank waited in the call for ever. Both paths did this.

**Found by.** A tester of the client libraries.

**Cause.** The launcher's PMIx server can't start jobs. Open MPI's root learns that alone, and returns without the broadcast that the others wait for. `MPI_Comm_connect` and `MPI_Comm_accept` are built alike.

**Fix.** Under `orrery run`, and over Orrery under any launcher, a component turns Open MPI's dynamic processes off, so each rank refuses these calls by itself.
The parameter `mpi_dynamics_enabled=0` was tried first. With it, Open MPI frees a string constant in `MPI_Finalize`.

**Cost.** None.

**Test.** `tests/cases/mpi-spawn-is-refused-only-at-its-root`.
