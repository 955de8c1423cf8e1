# Starved rank spins in its next call

**How it showed.** A rank has spent its reserve, and a record waits in its agent's ring. Its next wait with a timeout, or its `leave`, never returns. It spins under the session's lock, so a program with one thread never gets to free memory or to exit, and its peers wait for it.

**Found by.** The independent test of the fixes to matching, by a model.

**Likely cause.** src/rank/session/report_reader.cpp, `ReportReader::publish_position` ignores `is_starved_`, so `has_reports` stays true. The loop of `ProgressEngine::take_reports` ends only if that is false or the ring advances. Posts of receives and short sends drain through the same loop.

**Fix.** None has been tried. The finder's idea: Let `publish_position` point to `never` while the reader starves. Not tried.

**Test.** The case of this name, which is marked as open.
