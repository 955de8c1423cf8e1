# MPI: iprobe at the cap denies a probed message

**How it showed.** At the cap on envelopes, MPI_Probe finds a message, and after one receive of another, MPI_Iprobe and MPI_Improbe say that there is none. Nothing is lost, but a loop that drains until a probe fails ends too early.

**Found by.** The independent test of the clients and connectors, by a model.

**Likely cause.** That of matching/claim-at-the-cap-denies-a-probed-message. peek in src/mpi/pml/probes.cpp looks past the cap only after envelope_limit, and the library says no_message once an envelope has been freed.

**Fix.** None has been tried. The finder's idea: As for that case.

**Test.** The case of this name, which is marked as open.
