# A lock without a named holder is taken for a stopped rank's

**How it shows.** As [for a lock of a rank on the same host](mpi-programs-lock-is-taken-for-a-stopped-ranks.md), but the holder is on another host or outside the job, or the lock is one of an open file.

**Found by.** A review of the file locks, by a model.

**Cause.** Nothing tells that lock from the stopped rank's own.

**Why it is open.** Waiting would hang for as long as the stop lasts if the guess is wrong. The survivors could be asked whether one of them holds it, but would have to answer without a call of their program's. That was not built.

**Test.** The case of this name, which is expected to fail.
