# MPI: failed finalize leaves the status 0

**How it showed.** MPI_Finalize fails for a loss, but calls no error handler. So with the default handler and the default policy, a program that rightly ignores the result goes on, and the job's status is 0. Here a cut of 6 s loses a message whose MPI_Send has succeeded and whose receive was freed, and the program prints a wrong answer. Only a line on stderr tells of it. A receive that is waited for does get the error.

**Found by.** The independent test of suspected and documented bugs, by a model.

**Likely cause.** src/mpi/pml/final_fence.cpp, `meet_if_final`, prints the error and has it returned. Open MPI's MPI_Finalize invokes no handler.

**Fix.** None has been tried. The finder's idea: Note the handler of MPI_COMM_WORLD before the communicators go, and end the process with a failure if it is MPI_ERRORS_ARE_FATAL.

**Test.** The case of this name, which is marked as open.
