# A profiler at one rank failed a broadcast

**How it showed.** With a profiling layer preloaded at rank 0 alone, a correct program's first `MPI_Bcast` aborted the job with `MPI_ERR_ARG`.

**Found by.** The independent test of the fixes to MPI's waits and collectives, by a model.

**Cause.** The fix for counts of 0 wrapped the collectives by their symbols. The layer had looked up `MPI_Bcast` before `MPI_Init`, so its rank did not count the call, and the members' stamps differed.

**Fix.** The function's entry jumps to the wrapper, so every address leads there. Marking such calls as uncounted would not have been enough: the rank would still miss the roll call of an empty collective. The symbols remain the fallback where the entry can't be changed, as on other processors than x86-64, which has [a fix of its own](mpi-profiler-fails-a-broadcast-where-entries-stay.md).

**Cost.** Two more jumps in each wrapped call, and each rank has its own copy of the pages of code that are changed.

**Test.** The case of this name.
