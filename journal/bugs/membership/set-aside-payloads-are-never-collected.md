# Payloads that were set aside were never collected

**How it showed.** A rank sent a backlog of small messages to a peer that had yet to acknowledge its return. A collective's context was then closed there. Most of the sends waited until the peer acknowledged, though a small send needs no receive.

**Found by.** The developer, while reviewing [the collection of payloads](../progress/halo-waits-behind-small-messages.md).

**Cause.** The `Collector` knew a message by its place among those that are set aside. Dropping an earlier one moves all the others.

**Fix.** A message that is no longer in its place is searched for by its ticket.

**Cost.** A binary search for each message that has moved.

**Test.** `Collector.NorDoThoseThatAreSetAsideBehindOneThatIsDropped`.
