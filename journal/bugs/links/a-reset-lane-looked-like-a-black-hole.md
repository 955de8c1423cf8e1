# A lane that had been reset looked like a black hole

**How it showed.** `ChecksumOver.DamageCostsOnlyTime` failed now and then on a loaded host. Its job had ended, on loopback, with "its machine cannot be reached: small packets pass but large ones are lost". The test hid that, as a command printed nothing when an exception ended the test.

**Found by.** CI.

**Cause.** There were two.

1. When the last message of a lane's handshake is damaged, the acceptor hangs up, while the dialler takes the lane for open and writes a slice. The kernel resets the connection. It then still counts the slice's bytes as undelivered, with none of them in flight, which is also how a packet looks that this host refuses as too large. So the lane gave a second of evidence for a black hole, until the receiver had it replaced.
2. Only a connection that lasted for a second without being stuck cleared that evidence. Damage replaced each one sooner, so the evidence outlived any amount of sound traffic, and the next reset lane brought the verdict.

**Fix.** A connection that is closed is not stuck. And 2 s in which nothing is stuck clear the evidence, over however many connections. A command now prints its output also when an exception ends the test.

**Cost.** None measured. A lane that is reset like this still costs its slice a second.

**Test.** `Socket.LargePacketsAreNotStuckOnAConnectionThatTheOtherEndHasClosed` and `BlackHoleWatchTest.BriefConnectionsThatAreNotStuckClearTheRecordToo`.
