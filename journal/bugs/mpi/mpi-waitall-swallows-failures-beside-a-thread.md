# MPI_Waitall swallowed failures beside a thread

**How it showed.** A rank waits for many receives from one that dies, while another of its threads is in MPI. MPI_Waitall marks most of them MPI_ERR_PENDING, but frees them all the same. The next MPI_Waitall then gives MPI_SUCCESS for them, though nothing was ever sent. MPI_Waitsome drops them without naming them.

**Found by.** The independent test of the clients, by a model.

**Cause.** `report_failed_requests` in src/mpi/pml/reports.cpp gives the whole array to ompi_errhandler_request_invoke, which frees every request that has an error by then. That includes those which the other thread's progress has failed since the statuses were filled in.

**Fix.** Each wait or test of several requests notes whose outcomes it has given. Only the failed ones among those are handed to Open MPI to be reported and freed.

**Cost.** None.

**Test.** The case of this name.
