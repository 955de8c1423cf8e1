# A trace blames the wrong rank in a program with MPI

**How it showed.** An MPI program joins the job too, and marks its steps. Rank 1 is 600 ms late for a barrier, in which rank 2 waits. The trace explains that step with "compute rank 2" for its whole length, and never names rank 1. All time in MPI's calls counts as compute of whichever rank marks last.

**Found by.** The independent test of a user's particle code, by a model.

**Likely cause.** Walk::go_back (src/cli/trace/critical_path.cpp) reads only the waits of the endpoint that made the mark. MPI has an endpoint of its own.

**Fix.** None has been tried. The finder's idea: Walk by process, over the waits of all its endpoints. Waits on a window's endpoint, or on one from Endpoint::open, would be missed in the same way.

**Test.** The case of this name, which is marked as open.
