# A message was dropped after 64 missed leaves

**How it showed.** A rank sent a message, and behind a cut it left and was restarted 70 times. After the heal the receiver was told of a death, and the message was dropped.

**Found by.** The audit of 99c9612.

**Cause.** A roster listed only the last 64 leavers of a slot. The incarnation that the receiver knew was not among them, so it counted as dead.

**Fix.** A slot remembers all its leavers. Those that followed one another share one frame, from which the receiver picks the incarnation that it knows. The event of a
leaver's successor also has the cause `peer_left` when a cut had hidden the leave.

**Cost.** A member frame has 12 bytes and not 8. A roster grows by one frame for each stop or death that lies between two leaves of a slot.

**Test.** `Leaving.MessagesOutliveAnyNumberOfSuccessorsBehindACut` and `Leaving.TheSuccessorsEventTellsOfALeaveThatACutHid` in `tests/core/protocol/leaving_test.cpp`, and `tests/cases/message-dropped-after-64-missed-leaves`.
