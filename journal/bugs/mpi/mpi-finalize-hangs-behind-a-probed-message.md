# MPI_Finalize hung behind a message that a matched probe had taken

**How it showed.** If two ranks have each found a long message of the other's by MPI_Mprobe and never receive it, MPI_Finalize hangs at both, and nothing is said. The program ends under mpirun, and over Orrery too if it looks with MPI_Probe.

**Found by.** The independent test of other runtimes' bug reports, by a model.

**Cause.** The claim lay in the `MPI_Message`, where the end did not look. Each rank waited for its send, which only the other's leave would have ended.

**Why the checks missed it.** Their leftover messages were unmatched.

**Fix.** The communicator keeps its claims, and the end rejects them as it does unmatched messages.

**Cost.** A matched probe and its receive each make one change to a map. It was not timed.

**Test.** The case of this name.
