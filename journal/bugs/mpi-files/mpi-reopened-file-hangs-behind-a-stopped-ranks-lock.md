# A reopened file hung behind a stopped rank's lock

**How it showed.** Over Orrery, a rank was stopped while it wrote to a file, with Open MPI set to lock as it does on NFS. The survivors got their error, made a communicator of their own, and opened the file
again on that. Their writes then hung for as long as the stop lasted.

**Found by.** A tester of the latest fixes to MPI and the tools.

**Cause.** [The earlier fix](mpi-file-access-hangs-behind-a-stopped-ranks-lock.md) asked only about the members of the handle's communicator, and the lock is the file's.

**Fix.** Any rank of the job that is stopped or cut off may be the holder. That alone would fail survivors who wait for each other at a new file, as for a large checkpoint. So the members look for locks
when they open a file. If there is none, the losses so far don't count for it.
[Marks that name the holder](mpi-file-call-fails-behind-a-survivors-lock.md) have since replaced the guess, and its false errors.

**Cost.** `MPI_File_open` over Orrery has one more barrier, which was not timed. If a file was open at a stop or a cut, or locked when it was opened after one, an access fails once even a survivor has kept
the lock from it for 2 s. A lost rank that runs on, takes the lock only after the opening, and is then stopped, is still waited for.

**Test.** `tests/cases/mpi-reopened-file-hangs-behind-a-stopped-ranks-lock`.
