# A cut at the broker fails a bystander's MPI_Win_lock_all

**Seen.** On three machines of four ranks, machine 0 is cut off from machine 1. A rank of machine 2, which reaches both, gets `MPI_ERR_OTHER` from `MPI_Win_lock_all`. Its next call succeeds. That happened in 3 of 3 runs, and not with the cut between the other two machines.

**Cause.** When the broker loses a member, `LockBroker::resign` fails all callers who wait. It can't tell which of them are behind the same cut. Those would have their error only after 7 s if they began again by themselves.

**Why it is open.** The broker could answer `busy` if a caller that had waited for half a second tried the other machines itself, so that its own 5 s ran meanwhile. This is argued, and was not built.
A record to each rank would bring back the square in just the large, busy jobs whose batches take that long. So it needs one for each machine, and a measurement at size.
