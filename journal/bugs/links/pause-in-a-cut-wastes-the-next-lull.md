# A pause in a cut wasted the next lull

**How it showed.** A machine sent into a one-way cut of 2 s, and was paused for 1.75 s of it. The other machine was paused for 1.96 s, 0.57 s after the cut had healed. The two lost each other, though no fault was longer than 2 s.

**Found by.** The simulation, in the seed 71291788 of `--flaps`.

**Cause.** A stall is given up after 4.4 s, which include this machine's own pauses. But its redial came only after 1 s of running, although TCP had gone on backing off in the pause. That was after the lull.

**Fix.** A pause of 300 ms or more brings the redial forward by its length. The stream still gets 300 ms and two round trips after the waking, to show that it works. Very long links keep their own rule.

**Cost.** After such a pause, a connection that is stuck is replaced up to 0.7 s sooner.

**Test.** `Links.AStallThatBeganBeforeAPauseIsRedialledInTheNextLull`. Without the fix it fails for pauses of 1.65 to 2 s.
