# The cancel of a send to oneself settled late beside threads

**How it showed.** Over Orrery, four threads each cancelled synchronous sends to their own rank, and looked once with `MPI_Request_get_status`. In 41 of 12,000 the request was not complete, and turned out
cancelled. A program that then receives the message hangs.

**Found by.** A tester of the latest fixes.

**Cause.** `Messenger::cancel` waited only until the transfer was no longer under way. Another thread may have ended it, and completes the request after releasing the lock.

**Fix.** It also waits for that completion.

**Cost.** None but that wait.

**Test.** `tests/cases/mpi-cancel-of-a-send-to-oneself-settles-late-beside-threads`.
