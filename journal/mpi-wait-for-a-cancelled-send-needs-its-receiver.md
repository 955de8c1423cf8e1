# The wait for a cancelled send needs its receiver

**How it showed.** A rank cancelled a synchronous send and waited for it, while the receiver computed. The wait ended only in the receiver's next MPI call. MPI says that it is local. Under a plain `mpirun` the same program never ends, since Open MPI cancels no send.

**Found by.** A look at why [cancels of sends to oneself](mpi-cancel-of-a-send-to-oneself-settles-late.md) hung.

**Cause.** The receiving rank answers a recall, not its agent. It can claim only the first in line of a sender's messages with one tag, so it refuses any other.

**Fix.** None yet, and none was tried. Dropping the native request is no way out, since the sender would not know whether the message was received. A thread that answers would still refuse the second in line. The agents need a frame that takes a named message out of matching.

**Cost.** None.

**Test.** The case of the same name, which is expected to fail.
