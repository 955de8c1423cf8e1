# A short bad buffer destroyed a long message

**How it showed.** A receive of up to 8 KB, whose buffer has gone bad since the post, meets an eager message of over 8 KB while its rank computes. The receive fails with `bad_buffer` and the message is gone, but its send succeeds. With a good buffer, that receive would have got only the message's start.

**Found by.** The independent check of the core's promises, by a model.

**Cause.** `Deliveries::is_tentative` went by the shorter of the message and the buffer, so the message was released before its copy.

**Why the checks missed it.** The simulation excused every pending copy of up to 8 KB.

**Fix.** It goes by the message's length. [The excuse has gone](bad-buffer-destroys-a-collected-message.md).

**Cost.** Such a receive stalls its context until the copy ends. Not measured.

**Test.** The case of this name, and `HeldUp.AShortBadBufferLeavesALongMessage`.
