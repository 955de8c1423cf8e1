# A trace blames the wrong rank in a program with MPI

**How it showed.** An MPI program joins the job too, and marks its steps. Rank 1 is 600 ms late for a barrier, in which rank 2 waits. The trace explains that step with "compute rank 2" for its whole length, and never names rank 1. All time in MPI's calls counts as compute of whichever rank marks last.

**Found by.** The independent test of a user's particle code, by a model.

**Cause.** Walk::go_back (src/cli/trace/critical_path.cpp) reads only the waits of the endpoint that made the mark. MPI has an endpoint of its own.

**Fix.** The trace has each endpoint's process, and the path follows a process's waits at all its endpoints. MPI waits in turns of 1 to 100 ms, so a wait that has timed out is joined with the next if that begins within 0.2 ms. Otherwise all turns but the last would be "other wait".

**Cost.** The wire's version rises, as trace files have new fields. A wait in a traced job makes one more system call.

**Test.** The case of this name, and `WaitsOfAProcess`.
