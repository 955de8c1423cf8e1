# An MPI rank ran alone as another user, in another folder

**How it showed.** Behind `su - user -c 'cd folder; ./app'`, each rank of an MPICH program ran as a world of one, and the job ended with 0.

**Found by.** The independent test of the operator's tools, by a model.

**Cause.** The search needed the program's file, and the kernel hides the working folder of another user's process.

**Why the checks missed it.** It was a stated limit.

**Fix.** See [the bug with a relative path](mpi-rank-runs-alone-as-another-user-by-a-relative-path.md).

**Cost.** The same.

**Test.** The case of this name.
