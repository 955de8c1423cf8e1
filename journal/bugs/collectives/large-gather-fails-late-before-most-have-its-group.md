# A large gather fails late while most members have not made its group

**How it showed.** In a group of 132 on 66 machines, one member drops a gather, and a second enters it. Nobody else has made the group. Seven of nine such members had no error after 6 s. All had theirs when the others made the group, without entering.

**Found by.** The author of [a related fix](large-gather-fails-late-at-an-early-member.md), a model.

**Cause.** An endpoint that does not have the group does not know whom to pass a farewell on to.

**Fix.** Passing farewells on was built, and mends all but this. The rest needs news that the agents flood and keep: the context, the group's fingerprint and the blame. A member's question to its partner's agent carries the fingerprint already. That is a new frame and a table that grows with each failed group at every agent, and it was not built.

**Cost.** None.

**Test.** The case of this name, which is expected to fail.
