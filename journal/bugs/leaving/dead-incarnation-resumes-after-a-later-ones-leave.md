# A dead incarnation was reported as resumed after a later one's leave

**How it showed.** Behind a cut, a rank's agent was replaced, the rank left under its new incarnation, and the agent was replaced again. After the heal, a rank on another machine was told that the first incarnation had resumed.

**Found by.** A fault test with real processes, in which the witness's own agent was replaced too.

**Cause.** A new agent's roster said that a slot's tenant had left under a predecessor, but not which start that was. A machine that had never had a roster from there took the start that it knew for the leaver.
The witness's new agent only served to make it such a machine. Any earlier end did as well as the first replacement: a death, or a leave and a restart.

**Fix.** The frame carries 32 bits of the leaver's incarnation. A machine that knows another start takes the slot for dead, as one that had a link does.

**Cost.** Such a machine is not told of the later start that has left. One guess remains: when a further endpoint's slot is used again behind a cut, the start that is known here is taken for its leaver. A slot is used again only after 65,535 endpoints.

**Test.** The case of this name, which runs 13 histories past three kinds of witness.
