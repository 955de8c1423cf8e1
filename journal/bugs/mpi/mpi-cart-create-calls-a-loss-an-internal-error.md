# MPI_Cart_create called a loss an internal error

**How it showed.** After a rank's death, `MPI_Cart_create` and `MPI_Graph_create` fail with `MPI_ERR_INTERN`, whose text names no rank.

**Found by.** A tester of the MPI components, a model.

**Cause.** They sought the new communicator's number in Open MPI's own way, which has one code for all failures.

**Fix.** They use the same search as all other makings, which also keeps their contexts apart from those of other communicators.

**Cost.** None.

**Test.** The case of this name.
