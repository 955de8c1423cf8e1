# A late skip gave a silent machine more time

**How it showed.** A machine had been waiting for a silent one for over 2.5 s, when it was paused for 2 s with its clock. Its errors did not come within the 0.5 s that are allowed after the waking. One came after 0.6 s.

**Found by.** The simulation, in the seeds 80497675 and 80708191.

**Cause.** After a pause of 2 to 3.5 s, a machine whose lease has run out gets up to 400 ms to answer. That counts from the waking, which for a stopped clock is taken to be its skip.
But no heartbeat had waited in the socket, so the skips came 0.11 and 0.37 s after the true waking.

**Fix.** After a skip, a machine that was under suspicion before the pause has only until 4.4 s after its last echo. Its lease still has the 90 ms that every lease has after a skip. The two errors now come 0.17 and 0.40 s after the waking.

**Cost.** A machine that was silent for a second or more before such a pause, and is sound again, may be blamed for a loss that used to be put down to the pause.
The margin stays thin: a witness may ping only every 400 ms, and those 90 ms and the rest of a tick follow. By that arithmetic an error could still be some 40 ms late, which no run has shown.

**Test.** `Detector.ALateSkipGivesASilentMachineNoFurtherTime`.
