# A wrong count of 0 at one member shifts the later collectives of MPI

**How it showed.** If one member wrongly gives a collective of MPI a count of 0, it succeeds there at once, and the others don't hear of it. Its next call completes their earlier one, with `MPI_SUCCESS` and the wrong values.

**Found by.** The author of a related fix, a model.

**Cause.** Open MPI returns success for a count of 0 without asking any component or calling an error handler.

**Fix.** None yet. [The count of calls](mpi-wrong-send-count-hangs-or-spoils-a-collective.md) would have to see each call before Open MPI does.

**Test.** The case of this name, which is expected to fail.
