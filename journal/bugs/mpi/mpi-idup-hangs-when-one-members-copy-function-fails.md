# MPI_Comm_idup hangs if an attribute's copy function fails at one member

**How it showed.** If an attribute's copy function fails at one member of an `MPI_Comm_idup`, that member gets the error, and the others' requests never complete.

**Found by.** The author of a related fix, a model.

**Cause.** The member returns before it joins the agreement on the new communicator's number, and tells nobody.

**Fix.** The call had been counted as entered, and then as skipped too, so the others took the skip for that of a later call. It is now entered only once the attributes are copied, and so counts as [a refused making](mpi-refused-making-shifts-the-later-collectives.md).

**Cost.** None.

**Test.** The case of this name.
