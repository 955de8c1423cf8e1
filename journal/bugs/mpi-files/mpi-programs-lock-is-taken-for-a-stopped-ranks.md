# A program's lock is taken for a stopped rank's

**How it showed.** As [for a dead rank](mpi-programs-lock-is-taken-for-a-dead-ranks.md), but the lost rank is stopped or cut off. A write on a communicator that has lost nobody fails after 2 s behind a survivor's lock on the whole file.

**Found by.** A review of the file locks, by a model.

**Cause.** That lock may as well be the stopped rank's own, and the system doesn't name a holder across machines.

**Fix.** Where the system names the holder, and that process's environment says that it is another rank than the lost one, the lock is waited for. [Any other lock](mpi-unnamed-lock-is-taken-for-a-stopped-ranks.md) still fails the access.

**Cost.** A read of `/proc` for each try, once such a wait has lasted 2 s after a loss.

**Where the lock is truly the stopped rank's,** the error is right, also on a communicator of survivors. That rank may be stopped between its lock and its write, and no other process can take that write back. An access that went on would succeed and be overwritten when the rank wakes, and one that waited
[would hang](mpi-reopened-file-hangs-behind-a-stopped-ranks-lock.md). So a communicator that has lost nobody can fail for a file's lock.

**Test.** The case of this name.
