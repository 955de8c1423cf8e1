# MPI_Start dropped messages without a word

**How it showed.** Over Orrery, with no fault, a program started 2.4 million small persistent sends and freed each request before its receiver began. Every call succeeded, many messages never arrived, and a later one was received in their place.

**Found by.** A tester of the fixes to the MPI components.

**Cause.** [The fix for other sends](mpi-bsend-silently-drops-messages.md) left out persistent ones. A start that found no room kept `MPI_ERR_NO_MEM` in its request, which the program freed.

**Fix.** Such a start returns the error. It also calls the communicator's error handler, which Open MPI doesn't do for `MPI_Start`. `MPI_Startall` drops what a start returns, so the request keeps the error too: its wait reports it, or else `MPI_Request_free` does.

**Cost.** A program that goes on after the error is told twice.

**Test.** `tests/cases/mpi-start-silently-drops-messages`.
