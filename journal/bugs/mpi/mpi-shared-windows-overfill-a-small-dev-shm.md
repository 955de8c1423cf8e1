# Shared windows overfilled a small /dev/shm

**How it showed.** With a container's 64 MB, two windows of 40 MB were made, and filling the second gave a bus error.

**Cause.** The files were sparse, so the first took no room when the second was checked.

**Fix.** Each rank reserves its own part with `fallocate`, so that its pages are still near it.

**Cost.** A window takes its memory at once, even if it is never filled.

**Test.** `tests/cases/mpi/mpi-shared-windows-overfill-a-small-dev-shm`.
