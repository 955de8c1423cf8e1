# In Fortran, MPI_Request_get_status without a status hid a loss

**How it showed.** A program polled a receive with `MPI_STATUS_IGNORE`. Its sender was killed, and the call said "not yet" for ever.

**Found by.** The independent test of the clients and connectors, by a model.

**Cause.** Given that constant, Open MPI's binding says so of any request, without looking.

**Fix.** The wrapper passes a status of its own then. Only the bindings know the constant's address, so it first asks them about the null request, which is over unless the status is ignored.

**Cost.** A second call of the binding.

**Test.** The case of this name.
