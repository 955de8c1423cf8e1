# A failed nonblocking collective called the world's error handler

**How it showed.** When a nonblocking collective fails for a lost rank, its wait calls the error handler of MPI_COMM_WORLD and not that of its communicator. A program or library that has set MPI_ERRORS_RETURN on its own communicator is aborted at every survivor, under --on-failure continue.

**Found by.** The independent test of the clients and connectors, by a model.

**Cause.** Open MPI 4 knows no communicator for the request of a collective.

**Why the checks missed it.** They set `MPI_ERRORS_RETURN` on the world, from which every other communicator had it.

**Fix.** The wrapper of the error handlers puts the request's own communicator in, for every wait and test.

**Cost.** A program that has set its handler on the world alone, after making the communicator, now aborts.

**Test.** The case of this name.
