# The simulation took an old return for the end of a later stop

**How it showed.** Seed 34 of `simulate --direct --stops` said that a send "failed, and was delivered after the two resumed". A probe had found its envelope.

**Found by.** A search of seeds.

**Cause.** The check's, and not Orrery's. The receiver was stopped from 5.38 to 8.62 s. At 5.45 s, the sender's return from a cut was put into its ring. The send was posted at 7.20 s.
At 8.55 s it failed with `self_stopped`, since a third machine had [evicted](../../failures-behind-outages.md) the sender. A new cut kept that from the receiver's machine.
The receiver then woke and read the old return. The check went by the time of reading, and took it for the return from that stop. But the receiver had not even been told of the stop, so the two had not resumed.

**Fix.** A return doesn't count if it was in the ring before the send was posted. Every other return counts as before. One that is published between the post and the stop, and read after it, would still raise this alarm.

**Test.** `OldReturnChecks` has the scene. The probe finds the envelope, a receive fails with `peer_stopped`, and the envelope is gone after the real return. With a later return planted, the match is caught.
