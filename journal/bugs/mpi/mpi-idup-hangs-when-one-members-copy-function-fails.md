# MPI_Comm_idup hangs if an attribute's copy function fails at one member

**How it showed.** If an attribute's copy function fails at one member of an `MPI_Comm_idup`, that member gets the error, and the others' requests never complete.

**Found by.** The author of a related fix, a model.

**Cause.** Inferred: the member returns before it joins the agreement on the new communicator's number, and tells nobody.

**Fix.** None yet. [A refused making](mpi-refused-making-shifts-the-later-collectives.md) is reported to the others.

**Test.** The case of this name, which is expected to fail.
