# A stalled reader froze the launcher

**How it showed.** While the reader of standard output paused, a failed rank did not stop the job, SIGTERM did nothing, and processes outlived a
SIGKILL to `orrery`.

**Found by.** The audit of 99c9612.

**Cause.** Event loops wrote the output themselves, under one lock for both streams of all processes.

**Fix.** A thread for each file does the writing (`src/launch/printer.hpp`), and each file has its own lock. A rank's pipe is left unread while the
printer holds its text, which bounds the queue. After a failure the launcher ends the ranks, and then waits for the reader, so nothing is lost. After
a signal it waits until 5 s past the grace.

**Cost.** Up to two threads for each machine, started at its first output, and a hand-over between threads for each piece of text.
Two ranks that print 500 MB each to /dev/null took 0.77 and 0.78 s on a busy host, against 0.47 and 0.62 s.

**Test.** The case, and `Run.AStalledReaderHoldsUpNoStopAndMissesNothing`.
