# MPI_Sendrecv held back a loss

**How it showed.** In a shift, MPI_Sendrecv sends 1 MB to a live rank that is busy, and receives from one that dies. The error comes only when the live rank posts its receive, here after 15 s.

**Found by.** The independent test of the clients, by a model.

**Cause.** Open MPI's MPI_Sendrecv posts the receive, and then blocks in the send. `send` in src/mpi/pml/calls.cpp ends that receive if the send fails, but doesn't watch it while the send waits.

**Fix.** The send watches the receive. If that fails for a loss, the send is cancelled, and posted again from a copy for which nobody waits. Only cancelling it was argued and dropped: its live receiver would then wait for ever.

**Cost.** After such a failure, a copy of the message.

**Test.** The case of this name.
