# MPI_Cancel misses an unmatched MPI_Ibsend

**How it shows.** A rank cancels an `MPI_Ibsend` of 32 MB that has no receive, and whose bytes have not left. The status truly says that it was not cancelled, and the message is delivered. An `MPI_Isend` is cancelled.

**Found by.** The independent test of MPI, by a model.

**Cause.** The program's request ends once the data is copied. It keeps no link to the send of that copy.

**Why it is open.** The cancel could make the request pending again, until that send has ended. That was argued and not built: nothing tells the sender that a cancel has failed, short of the send's end.
If the receiver holds the message by a matched probe, the wait for a buffered send would then need the receiver's call, and a program that works could hang.

**Test.** The case of this name, which is expected to fail.
