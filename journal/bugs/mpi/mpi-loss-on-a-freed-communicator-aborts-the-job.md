# A loss on a freed communicator aborted the job

**How it showed.** A rank frees a communicator on which it still has a receive, and the sender dies. Every communicator has MPI_ERRORS_RETURN, but MPI_Wait aborts the whole job, for an "unknown error" "on a NULL communicator".

**Found by.** The independent test of the clients, by a model.

**Cause.** ompi_errhandler_request_invoke frees the request, which has the communicator's last reference, and then reads the handler from the freed memory. `hand_over_errors` in src/mpi/pml/reports.cpp retains the communicator only for a collective's request.

**Fix.** The communicator of a message's request is retained too, until its handler has run.

**Cost.** None.

**Test.** The case of this name.
