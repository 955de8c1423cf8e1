# A freed receive with gaps kept its old bytes

**How it showed.** A rank frees the request of a receive whose datatype has gaps, and learns from a later message that the sender's MPI_Ssend has ended. Its buffer still has the old bytes, for as long as it computes. With a contiguous datatype, or on Open MPI's own transports, it has the new ones.

**Found by.** The independent test of the clients and connectors, by a model.

**Cause.** Such a message is unpacked when its transfer is settled, and a wait settled only the transfer that it was for.

**Why the checks missed it.** Their freed receives were contiguous.

**Fix.** Once a program has freed such a receive, each of its waits settles all that has finished.

**Cost.** That program's waits take the general path from then on. It was not timed.

**Test.** The case of this name.
