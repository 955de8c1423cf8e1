# A leaver's successor waits for an old acknowledgement

**How it showed.** In `simulate --pairs --direct --leavers --seed 504868`, a wildcard gets its message after 0.85 s. The sender's slot had been reported back after a leave, and the receive ends 0.2 ms after its rank has acknowledged an older report of that slot.

**Found by.** The simulation, in a search of 5,000 seeds.

**Cause.** It has not been traced. The message may rightly have been set aside, in a way that the check of times doesn't know.

**Fix.** None has been tried.

**Test.** The case of this name, which is a replay and is expected to fail.
