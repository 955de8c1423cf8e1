# A dead incarnation was reported as resumed after a later one's leave

**How it showed.** Behind a cut, a rank's agent was replaced, the rank left under its new incarnation, and the agent was replaced again. After the heal, a rank on another machine was told that the first incarnation had resumed.

**Found by.** A fault test with real processes, in which the witness's own agent was replaced too.

**Cause.** A new agent's roster said that a slot's tenant had left under a predecessor, but not which start that was. A machine that had never had a roster from there took the start that it knew for the leaver.
The witness's new agent only served to make it such a machine. Any earlier end did as well as the first replacement: a death, or a leave and a restart.

**Fix.** The frame names the leaver and its agent, and every Member has its place in the order of starts. An earlier start has then ended, and the leaver is reported as a restart.
A slot that passes to an unrelated endpoint had the same flaw, so its last tenant now counts as a leaver only if it was under the present agent.

**Cost.** A member frame has 24 bytes instead of 14. One guess remains: a further endpoint that is thrown out, attaches again and leaves, and whose slot is then used again, all behind one cut. A slot is used again only after 65,535 endpoints.

**Test.** The case of this name. `HiddenStarts` runs 13 histories past three kinds of witness, and `MemberFacts` [every order of the facts](../../one-record-for-a-peer.md). The simulation now checks each return of a leaver against the truth.
