# A job inside an MPI job waited for a stopped rank

**How it showed.** An MPI program under `orrery run` started a native job with `orrery run`. A rank of that job was stopped. A receive that named it had neither finished nor failed after 20 s, in 3 of 3 tries.
If a shell took the MPI program's place, the receive failed.

**Found by.** A tester of [the fix for nested launchers](../mpi/nested-launcher-crashes-an-mpi-program.md).

**Cause.** For a program that uses only MPI, the launcher sets `ORRERY_ALLOW_STOPPED=on`. It did not list that among its own choices, so the inner launcher took it for the user's.

**Fix.** It is listed in `ORRERY_MPI_CHOICES` too.

**Cost.** An MPI program that wants this setting for an inner job must unset `ORRERY_MPI_CHOICES`, unless its user has set it.

**Test.** The case of this name.
