# The launcher took a caller that had hung up for another user

**How it showed.** Ranks with a timer of 100 us, whose handler lacked `SA_RESTART`, made the launcher say that it had "refused another user's process". The job then ran well.

**Found by.** The independent test of the clients and connectors, by a model.

**Cause.** libpmix hangs up and dials again if a signal interrupts it. The kernel names no owner of a closed socket, and that counted as another user.

**Fix.** Such a connection is still dropped, but without a word.

**Cost.** A stranger who hangs up at once is not reported. With a timer of 50 us, libpmix gave up before the fix, and `MPI_Init` failed with its error. That is unchanged.

**Test.** The case of this name.
