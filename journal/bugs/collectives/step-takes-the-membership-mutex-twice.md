# A step of a collective could take the membership mutex twice

**How it showed.** Only by reading. A thread that adds members holds that mutex while it waits for the agent, and advances collectives meanwhile. It could thus have waited for itself.

**Found by.** An independent reading of the code, by a model.

**Cause.** After a change of agent, the first use of a group tells the new one of all members, under that mutex. A collective's farewell counted as such a use.

**Why the checks missed it.** It needs a collective that is still failing when the new agent has been adopted.

**Fix.** A step no longer tells the agent of anything, and is refused instead. The start of a collective does it.

**Cost.** Members that wait for a rank whose agent was replaced may hear of that by their own news or by asking, and not by its farewell.

**Test.** `Tasks.StepsNeverWaitForAChangeOfMembers`.
