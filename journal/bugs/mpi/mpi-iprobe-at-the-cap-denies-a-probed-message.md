# MPI_Iprobe at the cap denied a probed message

**How it showed.** At the cap on envelopes, MPI_Probe finds a message, and after one receive of another, MPI_Iprobe and MPI_Improbe say that there is none. Nothing is lost, but a loop that drains until a probe fails ends too early.

**Found by.** The independent test of the clients and connectors, by a model.

**Cause.** That of [the native claim](../matching/claim-at-the-cap-denies-a-probed-message.md). MPI's probes look past the cap only after `envelope_limit`, and the library said `no_message`.

**Why the checks missed it.** No test freed one envelope between two looks.

**Fix.** The library's fix mends this too, with no change to MPI.

**Cost.** As for the native claim.

**Test.** The case of this name.
