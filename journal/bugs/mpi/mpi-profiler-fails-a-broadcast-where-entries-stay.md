# A profiler at one rank failed a broadcast where MPI's entries can't be changed

**How it showed.** With the jumps refused, as they are on other processors than x86-64, a profiling layer at rank 0 alone made a correct `MPI_Bcast` fail with `MPI_ERR_ARG`.

**Found by.** The author of [the jumps](mpi-profiler-at-one-rank-fails-a-broadcast.md), a model.

**Cause.** The layer had looked up `MPI_Bcast` before `MPI_Init`, so its address led past the wrapper.

**Fix.** The fallback also replaces that address in the variables of each library that has a function of that name. Searching all memory was dropped, as a program's data may be huge or have pages that can't be read. Having all ranks do without the wrappers if one can't use jumps would bring back the wrong answers for a count of 0.

**Cost.** `MPI_Init` reads those libraries' variables. An address that a layer keeps on the heap still leads past the wrapper.

**Test.** The case of this name.
