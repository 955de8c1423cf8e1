# First rank that returns early stalls its team

**How it showed.** Rank 0 of a team returns from main with an error. The seven others are sound and have spares, but sometimes stand still for 5 to 8 s, where a crash of the same rank costs a few tenths of a second. With a `patience` of 4 s they all give up with "no quorum of the team's 8 members can be reached".

**Found by.** The independent test of a user's particle code, by a model.

**Likely cause.** A guess from reading, and from the times. Driver::stop (src/team/driver.cpp) revokes, and its Member goes on leading and promising until it leaves. A leave gives no `lost` event, and JobHost::take_events suspects and trusts its successor in one go. So the others wait out `leader_lease`, of 6.5 s. Or a view that has the leaver is chosen, and the next ballot waits for `phase_limit`, of 5 s: a job that took 5.2 s had skipped generation 2.

**Fix.** None has been tried. The finder's idea: A process that is stopping must neither lead nor promise, and should tell the members that it goes. Forget the leader when its rank has a successor.

**Test.** The case of this name, which is marked as open.
