# A loop of small broadcasts or reductions slows a hundredfold

**How it showed.** In a loop of `MPI_Bcast` or `MPI_Reduce` with 8 B, the members that only send got ahead of a late one. Once they had filled its budget, that one went at 4,000 to 10,000 rounds a second.

**Found by.** The independent test of stress and long jobs, by a model.

**Cause.** That of [a stream of small messages](stream-of-small-messages-slows-a-hundredfold.md). A collective's sends need no outcome either.

**Fix.** The same. The slowest 100,000 rounds of 1.5 million then went at 340,000 to 520,000 a second between two ranks, on one machine or two, and at about 100,000 with two senders.

**Cost.** None beyond that fix's.

**Test.** The case of this name, which also has claims, and two senders whose tags change with each message.
