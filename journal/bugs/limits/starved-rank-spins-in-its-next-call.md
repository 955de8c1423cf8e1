# A starved rank spun in its next call

**How it showed.** A rank has spent its reserve, and a record waits in its agent's ring. Its next wait with a timeout, or its `leave`, never returns. It spins under the session's lock, so a program with one thread never gets to free memory or to exit, and its peers wait for it.

**Found by.** The independent test of the fixes to matching, by a model.

**Cause.** A reader that had stopped for want of memory still showed its ring as ready, and `ProgressEngine::take_reports` loops until it isn't. No release had this.

**Why the checks missed it.** They didn't: `starved_receiver` hung too.

**Fix.** `ReportReader::publish_position` shows an empty ring while the reader starves. By its author's notes that test still hung after this change alone. [Another hang](starved-rank-waits-for-a-notice-in-a-probe.md) was then found in the code, but was not shown to be that one.

**Cost.** None.

**Test.** The case of this name, and `starved_receiver`.
