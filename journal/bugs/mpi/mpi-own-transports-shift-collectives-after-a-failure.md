# On Open MPI's own transports, a member that fails a collective shifts the later ones

**How it showed.** With `--mpi-transport open-mpi` and `MPI_ERRORS_RETURN`, the others don't hear of a collective that fails at one member by itself. Its next call completes their earlier one, with `MPI_SUCCESS` and the wrong values.

**Found by.** The author of a related fix, a model.

**Cause.** The notice of a failed or skipped collective goes through Orrery's messaging component, which is not in use there.

**Fix.** None yet. [The fix over Orrery](mpi-collective-without-memory-shifts-all-later-ones.md) left these transports as they were.

**Test.** The case of this name, which is expected to fail.
