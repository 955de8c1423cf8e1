# Single steps that began amid an accumulate never ended it

**How it showed.** A rank set the trap flag at the 144th of 150 elements of an `MPI_Get_accumulate`. The call had not returned after a million steps.

**Found by.** The work on [single steps and a put](mpi-single-steps-never-get-through-a-put.md), by a model.

**Cause.** The same.

**Fix.** The same. The elements that have been swapped are left out of the records, and their fetched values are kept.

**Cost.** None beyond that.

**Test.** The case of this name.
