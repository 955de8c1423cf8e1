# A bad buffer that was held up destroyed a confirmed message

**How it showed.** A receive's buffer had gone bad after its post, and its rank was held up. The receive failed with `bad_buffer`, and its message of over 8 KB was gone, though the send had succeeded.

**Found by.** The simulation, once it could hold up copies at random.

**Cause.** The agent [writes such a payload before it lets the message go](bad-buffer-destroys-a-confirmed-message.md). In a holdup it can't, and let it go all the same.

**Fix.** A message that arrives for a waiting receive stays with its sender, and is fetched after the holdup, so its send doesn't succeed in vain. No command is taken from a rank that is held up.
If the copy of a kept message itself begins the holdup, it only tries the buffer: the message stays in its place, and the receive fails or is posted again when the copy has ended.

One way is left. An acknowledgement hands messages that were set aside to wildcards that wait already. If that copy is both slow and refused, its receive names the message, with `bad_buffer`, and the message is gone.
Putting it back would break the order, as later ones have matched meanwhile. Suspending all matching was considered: a receive could then be cancelled, or take a shorter message, after the stuck copy had written to its buffer,
which would harm correct programs for the sake of one that unmaps a posted buffer.

**Cost.** An eager send of over 8 KB to a waiting receive of a rank that is held up ends only after the holdup.

**Test.** `HeldUp.ABadBufferLeaves*`, `HeldUp.NoSendSucceedsIntoABadBuffer` and `HeldUp.AReceiveWhoseSenderIsLostMeanwhileTakesNoOtherMessage`. The case of this name shows what is left, and is expected to fail.
