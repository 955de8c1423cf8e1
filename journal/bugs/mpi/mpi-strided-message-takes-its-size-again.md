# A strided message took its size again

**How it showed.** Over Orrery, each end of a non-contiguous message grew by its whole size. Users of other runtimes had reported the like.

**Cause.** The whole message was packed into one allocation.

**Fix.** Over 32 MB, an empty synchronous header is matched instead, and the bytes follow in segments of 2 MB, four at a time. For 512 MB a rank now grows by 8 MB. `MpiCorner` checks probes, cancels and truncation of such a message.

**Cost.** The segments need MPI calls at both ends, so shorter messages are still packed whole. A non-contiguous receive of a contiguous send also keeps its whole copy: that sender knows nothing of the receive's type, and segments would cost it its progress without calls. Strided buffers in the agent would cure all three, and were not built.

**Test.** `tests/cases/mpi/mpi-strided-message-takes-its-size-again`.
