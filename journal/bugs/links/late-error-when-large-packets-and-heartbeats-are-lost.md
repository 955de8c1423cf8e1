# A late error when large packets and heartbeats were lost

**How it showed.** A path dropped large packets, and also lost heartbeats for 1.6 s at a time. A send of 16 MB failed only after 15 s, and its error did not mention the MTU.

**Found by.** The audit of 99c9612.

**Cause.** Each suspicion wiped [the watch for such a path](../../a-path-that-drops-large-packets.md), so it never gathered its 2.6 s of evidence.

**Fix.** The watch outlives a suspicion. A cut leaves a connection stuck too, so a stuck one is evidence only for as long as echoes have come without a gap since it got stuck. Once large packets have been stuck for 3 s, half a second of that is enough.

**Cost.** Ten challenges a second while a new connection is stuck.

**Test.** The case, `BlackHoleWatchTest.LostHeartbeatsDoNotPutTheVerdictOff` and `BlackHoleWatchTest.AConnectionThatACutHasLeftStuckIsNoEvidence`.
