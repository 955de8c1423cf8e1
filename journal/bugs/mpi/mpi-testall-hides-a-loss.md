# MPI_Testall hid a loss

**How it showed.** A rank polls its two receives with MPI_Testall, and one sender dies. The other sender has had its own error, so it sends nothing, and waits to recover. MPI_Testall returns MPI_SUCCESS and "not yet" for good, and both survivors hang. MPI_Waitall in its place reports the loss at once.

**Found by.** The independent test of the clients, by a model.

**Cause.** `test_all` in src/mpi/pml/waits.cpp looks for a failure only once no request is pending.

**Fix.** It now gives the outcomes as `MPI_Waitall` does once any request has failed, with `MPI_ERR_PENDING` for the rest, and its flag false.

**Cost.** After any failure, or in a program with windows, each such test looks at all of its requests.

**Test.** The case of this name.
