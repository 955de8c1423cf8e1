# MPI_Comm_disconnect hid a loss from MPI_Finalize

**How it showed.** MPI_Comm_disconnect succeeds though a member was killed without calling it, and without receiving its message. MPI_Finalize then takes the loss for reported, and succeeds too. No call ever tells the survivor.

**Found by.** The independent test of the clients and connectors, by a model.

**Cause.** Open MPI ignores the result of that call's barrier. The end took any failed message for a report to the program.

**Why the checks missed it.** None called `MPI_Comm_disconnect` after a loss.

**Fix.** The call is redirected, and returns its barrier's error. A loss counts as told only where an error is handed to the program, so no other call that hides one can silence `MPI_Finalize`.

**Cost.** None.

**Test.** The case of this name.
