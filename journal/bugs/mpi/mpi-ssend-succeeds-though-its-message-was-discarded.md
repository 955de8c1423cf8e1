# MPI_Ssend succeeded though its message was discarded

**How it showed.** After a loss, one survivor went to `MPI_Finalize` with a send of its own unfinished. Another's `MPI_Ssend` to it succeeded, though no receive was ever posted.

**Found by.** A tester of the client libraries.

**Cause.** `MPI_Finalize` and `MPI_Comm_free` discard messages by claiming them and dropping the claim. To the agent that is a receive into an empty buffer, so the send succeeds.

**Fix.** A message's serial says whether it is synchronous. The receiver keeps the claim of such a one and sends a notice. The sender fails the send and confirms that, and only then is the claim
dropped. A receiver that leaves first fails the send by leaving. A send that ends as cancelled without having been recalled is an error too.

**Cost.** Two notices for each synchronous message that is never received.

**Test.** `tests/cases/mpi-ssend-succeeds-though-its-message-was-discarded`, and `MpiCorner.FollowsTheStandard/discarded_synchronous_sends`.
