# A lent message was lost with news of its sender

**How it showed.** A short message had matched, and its copy waited behind a slow page. Its buffer was made read-only. Meanwhile its sender was stopped for some seconds, or was replaced after a leave, or was no rank and left.
The receive failed with `bad_buffer`, and the message was gone, though its send had succeeded.

**Found by.** The developers, who had listed it as a limit.

**Cause.** Such a message is [only lent](short-buffer-that-goes-bad-late-destroys-a-message.md) to its receive. But any news of its sender wrote the loan off, and a loan did not keep a leaver's name in use.

**Fix.** News does to a lent message what it does to a kept one. A loss gives it a gap among the messages that are set aside, a successor makes it an orphan, and only a discard that covers it writes it off. It counts as one of its sender's messages.

**What failed.** The first version also set aside the later messages that had [only waited for the loan](../matching/later-message-passes-a-short-one-whose-buffer-goes-bad.md). The contract allows that, but `stuck-payload-keeps-its-place` rightly wants them delivered before the loss.
So the short ones among them now match as *followers*: they are lent too, and copied after the first. If that goes back, so do they, and their receives fail with the loss.

**What remains.** If the rank has no memory to put a follower's copy off, that is made at once, and the loan before it is written off as it used to be.

**Cost.** A loss walks the queue of each context that has a loan of that peer. A probe, a claim or a message of over 8 KB that waits behind such a loan no longer matches before the loss: the message is set aside, and the receive fails. Each copy has one more test.
A follower that goes back fails only after the news, so a receive that was posted later may succeed first, with another sender's message.

**Test.** The case of this name, and `Loans.*`.
