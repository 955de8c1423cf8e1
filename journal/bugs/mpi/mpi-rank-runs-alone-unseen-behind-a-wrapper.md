# An MPI rank ran alone, unseen, behind a wrapper

**How it showed.** Behind `env -i`, each rank was a world of one and the status was 0, if the program was static and stripped, if its wrapper changed the user, or if the launcher was paused meanwhile. The author of the [search for singletons](../../finding-singletons.md) found it.

**Cause.** The launcher itself did the search, and needed the program's symbols and the right to read its memory.

**Fix.** The search has a process of its own. It knows a static MPI by the names of its settings, and another user's `MPI_Init` by a file of `/proc` that hwloc opens. That page has the options that were tried, and the cost.
[One case stays open](mpi-rank-runs-alone-behind-a-daemon-or-as-another-user.md).

**Test.** `tests/cases/mpi/mpi-rank-runs-alone-unseen-behind-a-wrapper`.
