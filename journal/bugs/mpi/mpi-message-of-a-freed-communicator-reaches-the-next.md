# A message of a freed communicator reached the next one

**How it showed.** A message that was never received arrived just after its communicator had been freed. A receive on the next communicator of the same members got it.

**Found by.** A tester of the client libraries.

**Cause.** The tag and context came from Open MPI's number and the members alone, and Open MPI gives a number out again at once. Freeing dropped only what had arrived by then.

**Fix.** Each member counts the communicators that have had that number and those members, and the count is part of the tag. Freeing one drops what is left of all the earlier ones.
A loss can end a making after some members have counted it and before others have. So a rank whose making met a failure never uses that number again.

**Cost.** A rank keeps some 40 bytes for each pair of number and members that it has ever used. A making that meets a loss uses up one of the 65,535 numbers. The tags of MPI's messages have changed.

**Test.** `tests/cases/mpi-message-of-a-freed-communicator-reaches-the-next`.
