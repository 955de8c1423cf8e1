# A short pause of a simulated machine tears lines

**How it showed.** Four simulated machines print into a pipe with a slow reader. One orrery-machine at a time is stopped for 0.2 s, far too briefly for a loss. The job ends with 0, but lines are torn and run into each other.

**Found by.** The independent test of the fixes to MPI's waits and collectives, by a model.

**Cause.** `has_lost_turn` in src/launch/process_lock.cpp takes the turn from a holder at the first look that finds it stopped. Once continued, that one writes the rest of its text without the turn, amid the others' lines.

**Fix.** It came with [the fix for a frozen machine](frozen-machine-blocks-the-output-of-the-others.md). A turn is now taken only after a stop of 3 s, for which the machine counts as lost anyway.

**Cost.** A stopped machine holds up the others' output for up to 3 s, and not 0.1 s. Output is also written in pieces of whole lines of up to 4 KB, which takes more system calls. The time was not measured.

**Test.** The case of this name, which fails without the fix.
