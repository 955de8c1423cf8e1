# The maximum of MPI_CHARACTER differed from call to call

**How it showed.** Of 1 and 200, `MPI_Allreduce` and `MPI_Reduce_local` chose different maxima.

**Found by.** An independent test, by a model.

**Cause.** Open MPI builds that type from a signed byte, but its operators take it for unsigned. Orrery's collectives went by the first.

**Why the checks missed it.** MPI doesn't define that reduction, so the random calls left it out.

**Fix.** It is worked out by Open MPI's function, as in the other calls.

**Cost.** None.

**Test.** `MpiCollectivesOverOrrery.LongBlocksAndOnesThatDoNotFitAreHandled` compares the two calls for every type of one byte.
