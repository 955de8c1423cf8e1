# A machine that was cut off has every member blame a healthy one

**How it showed.** Rank 2's machine was cut off for 5 s. After the heal the rank entered a barrier before it had looked at its events. Ranks 0 and 1, which never lost each other, were both told that rank 0 was lost.

**Found by.** A tester of the fixes to groups and addresses.

**Cause.** [A member blames itself](woken-machine-blames-a-live-member.md) only after a stop or a pause. After a cut it names the first peer that it lost, and the others take that over.

**Fix.** A loss has two ends, and the one that was cut off can't know that it was. So a closed context now carries both the culprit and the witness who has lost it, and members pass on both.
Each judges by its own losses. If it has lost the witness more recently than the culprit, and the culprit answers within 0.5 s, it names the witness. It doesn't if it lost most members along with the witness, since then it was cut off itself.
And a loss that a member knows of at first hand comes before anybody's word.

| Option | |
|---|---|
| Believe no culprit that one has not lost oneself | A member that hears of a crash before its own lease ends would blame a healthy partner. Argued. |
| A machine that hears nobody blames itself | It misses two machines that are cut off together, and accuses the survivor of a job of two. Argued. |
| Judge by one's own losses, and ask nobody | A witness that was lost an hour ago would be blamed for today's crash. Argued. |
| **Judge by them, and ask the culprit** | Chosen. |

The member that was cut off still names the first peer that it lost, as its events do. A member that has started since the cut has no losses to judge by, and believes what it hears.

**Cost.** The value of a closed context has two digests of 31 bits instead of one of 63. A member that doubts what it hears fails a round trip later, or up to 0.5 s if the culprit is silent.

**Test.** The case, and `PeerLogTest.PointsTo*`.
