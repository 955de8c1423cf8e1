# A handler that throws paired a refused write with the next

**How it showed.** One member's ordered write was refused for its count, and the file's error handler threw. Its next write succeeded together with the other member's first, whose second then hung.

**Found by.** The independent test of MPI, by a model.

**Cause.** The others were told of a refused call on a file only once that had returned.

**Fix.** They are told before the handler runs, as for a call on a communicator. Catching the exception would have missed a `longjmp`.

**Cost.** None.

**Test.** The case of this name.
