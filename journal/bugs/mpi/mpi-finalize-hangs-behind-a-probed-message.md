# MPI: finalize hangs behind a probed message

**How it showed.** If two ranks have each found a long message of the other's by MPI_Mprobe and never receive it, MPI_Finalize hangs at both, and nothing is said. The program ends under mpirun, and over Orrery too if it looks with MPI_Probe.

**Found by.** The independent test of other runtimes' bug reports, by a model.

**Likely cause.** Messenger::wind_down (src/mpi/pml/messenger.cpp) cancels receives and discards unmatched messages, but knows nothing of the Claim that `take` (probes.cpp) has put in an MPI_Message. Each waits in bid_farewell for its send, which only the other's leaving would end. Read from the code.

**Fix.** None has been tried. The finder's idea: Keep the open claims in the messenger, and drop them in wind_down.

**Test.** The case of this name, which is marked as open.
