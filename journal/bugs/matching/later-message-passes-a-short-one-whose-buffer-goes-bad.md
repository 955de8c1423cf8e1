# A later message passed a short one whose buffer went bad

**How it showed.** Two short messages have one tag. The first one's copy waits behind a slow page, and its buffer is made read-only meanwhile. The next receive got the second message, and the one after it the first.

**Found by.** A model that held [an earlier fix](../memory/short-buffer-that-goes-bad-late-destroys-a-message.md) against the contract.

**Cause.** That fix lends such a message to its receive, and lets the context go on matching. If the copy failed, the message came back behind those that had matched meanwhile.

**Fix.** Every match first asks `Arrivals::stalls_for_loan`. If the receive, probe or claim accepts a lent message of the same sender, the context stalls until a loan ends.
A loss of that sender, or the end of receiving, writes the loan off, and the messages that had only waited for it match first, as they did before. Since [a further fix](../memory/lent-message-is-lost-with-news-of-its-sender.md), a loss writes nothing off.
Two other ways were weighed. To stall for every loan holds a block behind a byte, which `stuck-payload-keeps-its-place` forbids. To undo the later matches can't work once a fetch has begun.

**Cost.** Such a stall lasts as long as the slow page, and holds up the whole context. A loan takes a node in a set, and an arrival has one more test.

**Test.** The case of this name, and `Stalls.NoMessagePassesOneThatIsLentToAReceiveWhichAcceptsBoth`.
