# An access after a failed lock spoiled later epochs

**How it showed.** `MpiWindows.AKilledRankFailsEveryCallThatNeedsIt` failed once on a crowded host: a survivor's `MPI_Win_flush_all` failed in an epoch that didn't have the dead rank.

**Found by.** A run of the tests under the thread sanitizer.

**Cause.** The rank had died before that survivor locked it. The program overlooked that the lock had failed, and read from it. The error was booked to an epoch that had never begun, so no call ended it.

**Fix.** An access to a lost rank outside any epoch with it fails at once, and leaves nothing behind.

**Cost.** None.

**Test.** The same test, in which every survivor now makes such an access. Without the fix it fails in the same line.
