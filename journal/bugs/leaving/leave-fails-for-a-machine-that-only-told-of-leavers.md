# A leave failed for a machine that had only told of leavers

**How it showed.** On a host of another job, one endpoint left and another died, and their agent ended. A master that knew both had never had a link there. It posted a receive and left, and that leave failed with `peer_unreachable`, in three runs of three.

**Found by.** A tester of [the fix that caused it](../provider/provider-wildcard-fails-for-an-idle-peer-that-closed.md).

**Cause.** A machine of another job counts for a leave only if it has been reached, which was told by any member that its agent had spoken for. A leaver that a datagram has listed is now such a member too.

**Fix.** Such leavers don't count. A roster speaks for the other members as well, and only those can fail a leave.

**Cost.** None.

**Test.** The case of this name, and `IdleStrangers` in `tests/core/protocol/leaving_test.cpp`.
