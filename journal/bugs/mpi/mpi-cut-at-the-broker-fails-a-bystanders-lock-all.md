# A cut at the broker fails a bystander's MPI_Win_lock_all

**Seen.** On three machines of four ranks, machine 0 is cut off from machine 1. A rank of machine 2, which reaches both, gets `MPI_ERR_OTHER` from `MPI_Win_lock_all`. Its next call succeeds. That happened in 3 of 3 runs, and not with the cut between the other two machines.

**Cause.** When the broker loses a member, `LockBroker::resign` fails all callers who wait. It can't tell which of them are behind the same cut. Those would have their error only after 7 s if they began again by themselves.

**Fix.** The broker answers `busy`. A caller that has waited for half a second sends each member a record, so that its own 5 s run meanwhile.

**Cost.** A batch that takes over half a second brings back a message for each pair, as there was before batches. One for each machine would do. That was not measured at size.

**Test.** The case of this name. It also cuts the caller off from the same machine, and times its error.
