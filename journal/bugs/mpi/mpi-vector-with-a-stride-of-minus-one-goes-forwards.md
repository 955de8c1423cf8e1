# An MPI vector with a stride of -1 goes forwards

**How it showed.** `stride_minus_one` of `peers.c` sent the wrong bytes on both paths, as under `mpirun`. Random datatypes showed that a receive writes outside its buffer too, and corrupts the heap.
A struct with an empty member was known to be repeated at the wrong stride.

**Cause.** Every constructor adds its parts with `opal_datatype_add`, which reads a stride of -1 byte as "the part's own extent". Other negative strides are right.
That function also returns early for an empty part, after it has moved the bounds, and leaves the flag which says that an array of the type has no gaps.

**Fix.** Datatypes have no kind of component, so `src/mpi/hook/datatypes.cpp` wraps that function. For a stride of -1 it passes a copy of the part whose extent is -1, and then corrects the upper bound.
It clears the flag whenever size and extent differ.

| Way to get there | Outcome |
|---|---|
| Rewrite libmpi's entry for the function in its global offset table | Chosen. It changes only data, keeps the original callable, and is below every language's bindings and any profiling library. |
| Overwrite the two vector constructors with Open MPI's patcher, as messages over Orrery do for other functions | Not built. The original is lost, so both would have to be written again. The default path would then need a system that lets a process change its code. |
| Preload a library with `MPI_Type_vector` | Not built. Fortran calls the `PMPI_` names, and the preload would reach every child process. |
| Rebuild the type at its commit | Not built. The types made from it, and `MPI_Type_get_extent`, use the wrong bounds before that. |

Reading the constructors showed one more fault. An `hvector` of 70,000 adjoining blocks of 70,000 bytes had the size 605,032,704, from a product of two ints. It is now built as a plain vector.

A wrong guess: the optimiser that runs at a commit merges neighbouring elements with much arithmetic on strides, and looked likely to mishandle negative ones. The random types found nothing there.

**Cost.** One more call for each part of a datatype that is being built. None for messages.

**Test.** The case of this name: 2,000 random nested datatypes, packed, unpacked, sent and received, and a Fortran program. One run of 300,000 on Open MPI's shared memory found nothing wrong. Without the fix the program reports wrong bytes, and then crashes.
