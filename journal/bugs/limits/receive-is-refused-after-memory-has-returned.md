# A receive was refused after memory had returned

**How it showed.** A rank has spent its reserve during a shortage in which it made no call. It then has all the memory that it wants, but its next receive fails with `system`.

**Found by.** The independent test of the fixes to matching, by a model.

**Cause.** Only the watchdog's tick or a command ended the starved state, and a refused receive is no command. No release had this.

**Why the checks missed it.** `starved_receiver` first receives a message that is there already, which is let in anyway.

**Fix.** `ReportReader::has_memory_for` reviews the memory before it refuses.

**Cost.** One load for each post. Not measured.

**Test.** The case of this name.
