# Sound rank is blamed for one that ended before MPI init

**How it showed.** If all the ranks of one machine end with 0 before MPI_Init, the launcher never says so. The others fail inside MPI_Init, and one of them is named as the failure. With MPICH 5 the job's status is then 139, for a SIGSEGV of a sound rank. Over Orrery, Open MPI's ranks say "rank N does not run MPI over Orrery", also of a sound rank. On one machine the same program gets the true reason.

**Found by.** The independent test of the operator's tools, by a model.

**Likely cause.** src/launch/machine.cpp: check_mpi_can_begin looks only at the machine's own ranks, and the `fence_broken` that retire sends names nobody.

**Fix.** None has been tried. The finder's idea: Send the rank with `fence_broken`, and fail the job for it as soon as any machine has a rank in MPI_Init.

**Test.** The case of this name, which is marked as open.
