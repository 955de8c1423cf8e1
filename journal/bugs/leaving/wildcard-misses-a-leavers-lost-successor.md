# A wildcard missed the loss of a leaver's successor

**How it showed.** A rank returned 1 from `main`, and its machine was cut off before the successor had joined. The peer got no event, and its wildcard waited for as long as the cut lasted.

**Found by.** The audit of 99c9612.

**Cause.** The slot was known as left, and a leaver is not lost with its machine. Nothing said that it would be filled again.

**Fix.** When the launcher announces the restart, the agent tells the whole job that a successor is due. A machine that then loses the link reports that successor as lost, and keeps the
leaver's messages receivable. If the cut begins before the process has exited, the peer can't tell it from a rank that ended well, whose loss must fail no wildcard. So the simulation still excuses that.

**Cost.** A restart after a leave is flooded twice. A `lost` event may name an incarnation that never gets to join. The member frame has a new field.

**Test.** `Leaving.ASuccessorIsLostWithItsMachineEvenBeforeItHasJoined` in `tests/core/protocol/leaving_test.cpp`, and `tests/cases/wildcard-misses-a-leavers-lost-successor`.
