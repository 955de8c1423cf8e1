# Operations failed with `peer_died` for a rank that had left

**How it showed.** A send, an atomic and a read were on their way to a rank that left and was restarted. They failed with `peer_died`, and no `lost` event ever came.

**Found by.** The audit of 99c9612.

**Cause.** The target refuses any frame for an earlier life with `peer_died`, and the sender passed that on, though the stream had told it how that life ended.

**Fix.** Such a refusal ends the operation with the cause that it has been doomed with: `peer_left` here, and `peer_stopped` after a stop.

**Cost.** None.

**Test.** `Leaving.OperationsThatReachTheSuccessorFailWithPeerLeft` in `tests/core/protocol/leaving_test.cpp`, and `tests/cases/peer-died-for-a-rank-that-left`.
