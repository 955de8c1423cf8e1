# MPI_Request_get_status passed a failed get on Open MPI's own transports

**How it showed.** It called an `MPI_Rget` from a dead rank complete, with `MPI_SUCCESS` and no data.

**Found by.** The independent test of MPI, by a model.

**Cause.** Open MPI's call ignores a request's error, and was replaced only over Orrery.

**Fix.** On Open MPI's own transports, it is Orrery's for the requests of windows.

**Cost.** One more function in that call.

**Test.** The case of this name.
