# A call could still throw on an empty heap

**How it showed.** docs/limits.md admitted it for events about over 256 peers beyond the job's ranks, and for the loss of a buffer-only send whose error has a detail.

**Found by.** The review of the documented limits, by a model.

**Cause.** `NodeReserve` threw past its own nodes, and `FlushLedger` copied errors with their strings.

**Fix.** The first goes on to the process's reserve, before whose end the rank stops reading reports. The second leaves out a detail that it has no memory for.

**Cost.** None.

**Test.** `records_without_heap`.
