# Another user could stall or enter a job on Open MPI's TCP transport

**How it showed.** With `--mpi-transport open-mpi`, one byte from another user of the job's hosts hung the job.

**Found by.** The review of known issues, by a model.

**Cause.** Only the caller's address was checked, by a filter that the kernel may refuse.

**Why the checks missed it.** It was a stated limit, and the cases' stranger was on another host.

**Fix.** The fixed word in Open MPI's greeting is replaced, on its way, by a proof over the sender's name and the two ports. A wrong or partial greeting reads as a closed connection. Holding connections back in `accept` was argued against, since under SYN cookies a rank's own may arrive before its bytes. The first try had the greeting's two fields in the wrong order, and hung every job.

**Cost.** Two hashes at each end of a connection. It holds only under `orrery run`.

**Test.** The case of this name.
