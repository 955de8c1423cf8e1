# A program's lock is taken for a stopped rank's

**How it shows.** As [for a dead rank](mpi-programs-lock-is-taken-for-a-dead-ranks.md), but the lost rank is stopped or cut off. A write on a communicator that has lost nobody fails after 2 s behind a survivor's lock on the whole file.

**Found by.** A review of the file locks, by a model.

**Cause.** That lock may as well be the stopped rank's own, and the system doesn't name a holder across machines.

**Why it is open.** Waiting would hang for as long as the stop lasts if the guess is wrong. The holder's process id would settle it on one host only, and locks are needed mostly between hosts. Neither was built.

**Where the lock is truly the stopped rank's,** the error is right, also on a communicator of survivors. That rank may be stopped between its lock and its write, and no other process can take that write back. An access that went on would succeed and be overwritten when the rank wakes, and one that waited
[would hang](mpi-reopened-file-hangs-behind-a-stopped-ranks-lock.md). So a communicator that has lost nobody can fail for a file's lock.

**Test.** The case of this name, which is expected to fail.
