# `orrery status` misses a deadlock in `MPI_Probe`

**How it showed.** `orrery status` finds no deadlock and no tag mismatch if a rank waits in MPI_Probe or MPI_Mprobe. However long the job has hung, that wait is shown as some milliseconds old, and there is no finding at all. A look between two turns says that the rank has nothing posted.

**Found by.** The independent test of the operator's tools, by a model.

**Cause.** src/mpi/pml/probes.cpp, look_until_found, posts a new probe for each turn of 1 ms, so is_old (src/cli/status/diagnosis.cpp) never holds.

**Fix.** A blocking probe keeps one request through all its turns.

**Cost.** None: it posts fewer requests than before.

**Test.** The case of this name.
