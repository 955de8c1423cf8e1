# A simulated machine that is frozen while it prints blocks the output of all others

**How it showed.** A simulated machine is frozen while it prints, which it does most of the time behind a slow reader. The team gives its slot to a spare, as it should. But no other machine can print any more, though the reader takes all that comes. Their ranks block in printf, and the job hangs for good.

**Found by.** The independent test of the operator's tools, by a model.

**Cause.** src/launch/printer.cpp: `print` holds `ProcessLock::at_writing`, which all machines of a launcher share. A turn ends with its holder's death, but not with its stop, and the coordinator continues a stopped machine only once the team has ended.

**Fix.** A turn is now a word in shared memory with its holder's id. Those that wait look at the holder every 0.1 s, and take the turn if it is dead, or has been stopped for 3 s. The turns at spawning had the same flaw, and share the fix. A wait for a file lock has no timeout, and a robust mutex can't be taken from a live holder. The line that the frozen machine was writing is ended, and its rest comes when that machine wakes.

**Cost.** A page of shared memory for each launcher, and a look at the holder every 0.1 s while a machine waits. A frozen machine holds the output up for 3 s, and [a long line of its own is torn](long-freeze-of-a-machine-tears-long-lines.md). The time was not measured.

**Test.** The case of this name, which fails without the fix.
