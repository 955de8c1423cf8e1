# A failed MPI_Finalize left the status 0

**How it showed.** MPI_Finalize fails for a loss, but calls no error handler. So with the default handler and the default policy, a program that rightly ignores the result goes on, and the job's status is 0. Here a cut of 6 s loses a message whose MPI_Send has succeeded and whose receive was freed, and the program prints a wrong answer. Only a line on stderr tells of it. A receive that is waited for does get the error.

**Found by.** The independent test of suspected and documented bugs, by a model.

**Cause.** Open MPI's `MPI_Finalize` returns its error without calling a handler. Orrery only printed the loss, and had it returned.

**Why the checks missed it.** Every test of a loss set `MPI_ERRORS_RETURN`, and looked at the result.

**Fix.** The failed meeting calls the handler of `MPI_COMM_WORLD`, before anything is taken down. Open MPI's state goes back one step for that call. Otherwise a handler could not call `MPI_Error_string`, and the fatal one would claim a call after the end. Only testing for the fatal handler would have left out a program's own.

**Cost.** A program that looks at the result of `MPI_Finalize`, but has left the world's handler fatal, now aborts there.

**Test.** The case of this name, and `MpiSurvivors.*/finalize_*` for a handler of the program's.
