# A job that makes something new in every step grew without end

**How it showed.** A rank that served one further endpoint after another kept some 250 B for each, and its agent more. Each 64 contexts took a block for good. The slot of an endpoint that had died was never used again, so 65,535 deaths left a machine with none.

**Found by.** The audit of the known limits, by a model. A profile of the heap named the places. Regions, windows and communicators showed no growth.

**Cause.** Nothing ever told an endpoint that it had no more use for a peer. A slot's next tenure told every machine that the last tenant had left, which for a dead one would hide a loss.

**Fix.** An agent looks through an endpoint's acquaintances whenever their number has doubled. It has the endpoint forget those that have left, are in no group, and have no message there. The matcher asks again if one is named later.
Full blocks of contexts join into runs. A dead endpoint's slot is used again, with a tenure from a range of its own that says nothing of earlier tenants. [The agents' own records](../team/agents-grow-with-every-generation.md) are in runs too.

**What is left.** [Each list of members](each-list-of-members-is-remembered.md) that has had a collective is remembered. So is each death, by every endpoint that has heard of it. An endpoint that outlives its agent is told of every leaver that the ledger has, and that was not tried at size.

**Cost.** A machine that misses a leave and a whole round of the slots takes the leaver for dead, if an earlier tenant of that slot has died.

**Test.** The case of this name, `Leavers.AServerForgetsThemButNotOneWhoseMessageWaits`, `Aliases.ADeadEndpointsSlotIsUsedAgainAndNobodyTakesItForALeaver` and `BrokenGroups.*`.
