# A sound rank was blamed for one that had ended before `MPI_Init`

**How it showed.** If all the ranks of one machine end with 0 before MPI_Init, the launcher never says so. The others fail inside MPI_Init, and one of them is named as the failure. With MPICH 5 the job's status is then 139, for a SIGSEGV of a sound rank. Over Orrery, Open MPI's ranks say "rank N does not run MPI over Orrery", also of a sound rank. On one machine the same program gets the true reason.

**Found by.** The independent test of the operator's tools, by a model.

**Cause.** Each launcher compared only its own ranks. For the others' it heard just that the fence was broken, which their MPI then failed on.

**Why the checks missed it.** The tests of that message had both ranks on one machine.

**Fix.** A launcher names its first such rank to the hub, which tells all before it breaks the fence. Any launcher with a rank in MPI then stops the job with that reason.

**Cost.** One more message to and from the hub for each machine, and a new kind of message between launchers.

**Test.** The case of this name.
