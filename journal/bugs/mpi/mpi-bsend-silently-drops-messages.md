# MPI_Bsend dropped messages without a word

**How it showed.** With no fault, a program made 2.4 million small buffered sends before its receiver began. Every call succeeded, 172,801 messages never arrived, and a later one was received in their place.

**Found by.** A tester of the client libraries.

**Cause.** Once the endpoint's 2^21 requests were used up, the transfer that carries the copy ended with `MPI_ERR_NO_MEM`. Nobody waits for that transfer, so nobody saw it. An `MPI_Isend` whose request was freed lost its error likewise.

**Fix.** A carrier that can't be posted gives its error to the program's call. A nonblocking call that finds no room fails at once, and not in its wait.

**Cost.** None. The limit stays, and such a program now gets an error.

**Test.** `tests/cases/mpi-bsend-silently-drops-messages`.
