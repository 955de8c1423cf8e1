# Rank that returns early hangs the job behind a buffered send

**How it showed.** A rank makes a buffer-only send of 1 MB, meets an error of its own, and returns 1 from main, as the README's program does. Its peer is in a barrier, a broadcast or a receive that needs that rank, and would receive the block afterwards. Both wait for ever, and the job is never stopped. The program has no deadlock without the error.

**Found by.** The independent test of a user's particle code, by a model.

**Likely cause.** Session::leave (src/rank/session/session.cpp) refuses messages, and then flushes without a limit before its farewell. The refusal ends only the sends to the leaver. Receives that name it, and collectives whose message it had accepted, hear nothing until the farewell.

**Fix.** None has been tried. The finder's idea: Tell the peers at the start of the flush that this endpoint has made its last send, behind the envelopes of those. A receive that names it and has no match can then fail with `peer_left`, while the blocks stay receivable. Small sends past the receiver's ORRERY_UNEXPECTED_BYTES wait in the same way.

**Test.** The case of this name, which is marked as open.
