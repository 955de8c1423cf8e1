# A job that makes something new in every step grew without end

**How it showed.** A rank that served one further endpoint after another kept some 250 B for each, and its agent more. Each 64 contexts took a block for good. The slot of an endpoint that had died was never used again, so 65,535 deaths left a machine with none.

**Found by.** The audit of the known limits, by a model. A profile of the heap named the places. Regions, windows and communicators showed no growth.

**Cause.** Nothing ever told an endpoint that it had no more use for a peer. A slot's next tenure told every machine that the last tenant had left, which for a dead one would hide a loss.

**Fix.** An agent looks through an endpoint's acquaintances whenever their number has doubled. It has the endpoint forget those that have left, are in no group, and have no message there. The matcher asks again if one is named later.
Full blocks of contexts join into runs. [The agents' own records](../team/agents-grow-with-every-generation.md) are in runs too.

Using a dead endpoint's slot again was built too, with tenures from a range of their own that said nothing of earlier tenants. It was undone, as it lost data: a machine that missed a later tenant's leave, in a pause of 4 s, took that leaver for dead and dropped its confirmed message. The independent test of the fixes, by a model, showed that in 3 runs of 3. Each tenure would have to say how its predecessor ended.

**What is left.** 65,535 deaths leave a machine no slot, with a clear error. [Each list of members](each-list-of-members-is-remembered.md) that has had a collective is remembered. So is each death, by every endpoint that has heard of it. An endpoint that outlives its agent is told of every leaver that the ledger has, and that was not tried at size.

**Cost.** A look through an endpoint's acquaintances each time that their number doubles.

**Test.** The case of this name, `Leavers.AServerForgetsThemButNotOneWhoseMessageWaits`, `Aliases.ADeadEndpointsSlotIsNotUsedAgain` and `BrokenGroups.*`.
