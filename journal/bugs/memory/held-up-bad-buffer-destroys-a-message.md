# A bad buffer that was held up destroyed a confirmed message

**How it showed.** A receive's buffer had gone bad after its post, and its rank was held up. The receive failed with `bad_buffer`, and its message of over 8 KB was gone, though the send had succeeded.

**Found by.** The simulation, once it could hold up copies at random.

**Cause.** The agent [writes such a payload before it lets the message go](bad-buffer-destroys-a-confirmed-message.md). In a holdup it can't, and let it go all the same.

**Fix.** A message that arrives for a waiting receive stays with its sender, and is fetched after the holdup, so its send doesn't succeed in vain. A receive that would need such a copy is not taken from a rank that is held up.
If the copy of a kept message itself begins the holdup, it is a *trial*: the message stays in its place until the copy has ended. The receive then fails, or takes it without another copy.

That left one way. An acknowledgement hands messages that were set aside to wildcards that wait already, and went on matching after a copy that was held up. Now that copy is a trial too.
The context's other receives are *postponed*: they leave matching, and are posted again after the holdup, in their order, as if their commands had waited. So the later messages go to nobody before it is known who gets the first.
A receive whose message has gone during its trial fails with its sender's loss, as no other message would cover what the copy has left in its buffer.

**Cost.** An eager send of over 8 KB to a waiting receive of a rank that is held up ends only after the holdup. So does any send that needs a postponed receive.

**Since then,** [the copy queue](../../the-copy-queue.md) has replaced this mechanism. Every such copy is now a trial, and no receive is postponed. Since [the rank matches](../../matching-in-the-rank.md), the copy is its progress thread's, and stalls that one context.

**Test.** `HeldUp.ABadBufferLeaves*`, `HeldUp.NoSynchronousSendSucceedsIntoABadBuffer`, `HeldUp.AReceiveWhoseSenderIsLostMeanwhileTakesNoOtherMessage`, `HeldUp.ASlowCopyOfAKeptMessageIsNotMadeAgain`, `SetAside.*`, and the case of this name.
