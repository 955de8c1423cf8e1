# Members that disagree on a short broadcast, or on an operator of their own, may succeed

**How it showed.** [The documents](../../../docs/collectives.md#members-that-disagree) admit both.

**Found by.** A review of the documented limits, by a model.

**Cause.** Nobody waits for the members to which it sends a short broadcast. Nothing tells whether two functions in different processes do the same.

**Why the checks missed it.** They did not: the simulation and the documents allow both.

**Fix.** None. Each of these breaks programs that follow the documents. [The first](short-broadcast-succeeds-though-members-disagree.md) and [the second](members-with-different-operators-succeed.md) were built, and did so. The others were argued.

| Option | Why not |
|---|---|
| A short broadcast waits for all members | A root may go on to send a message that another member receives before it enters. That would hang. |
| Compare the functions' places in their files | Members may be different programs, or pass equal lambdas from two branches. One function may also differ by its state, as MPI's does. |
| Compare the results | In a long reduction only one member works out each value, so there is nothing to compare. Padding may differ in a right one. |
| Try the operators on sample values | Only the program knows which bytes are values. |

A member that succeeds in such a broadcast has the bytes of the root that it named, and the group then breaks.

**Cost.** None.

**Test.** `CollectiveSimulation.Seeds` holds disagreeing members to what the documents say.
