# The cancel of a send to oneself settled late

**How it showed.** Three of mpi4py's tests hung over Orrery. Each cancels a synchronous send to its own rank, asks for its status once, and receives the message unless that says "cancelled".

**Found by.** A tester of the client libraries.

**Cause.** `MPI_Cancel` only posted a recall. The rank answered that in a later call, and so took away the message for which its receive was by then waiting. MPI allows this, but the tests pass under a plain `mpirun`, which never cancels a send.

**Fix.** For a send to oneself, `MPI_Cancel` returns once the send has ended or the recall has been refused. That needs only the rank's own agent. The cancel of a receive is unchanged: its wait is local, and repeated tests succeed. [A send to another rank](mpi-wait-for-a-cancelled-send-needs-its-receiver.md) is now taken back by the agents, and so is this one.

**Cost.** Such a cancel takes a few round trips to the agent.

**Test.** The case of the same name. mpi4py 3.1.4's tests of cancels were run by hand, and pass.
