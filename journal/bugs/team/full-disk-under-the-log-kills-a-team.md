# A full disk under the log killed a team

**How it showed.** Under `recover`, the disk under the job's output is full for one second. The launcher closes the pipe of each rank whose line it can't write, so they all die of SIGPIPE at their next line, though no reader has left. The confirmed checkpoint dies with them, and the work is never finished. Under `continue` the ranks die in the same way.

**Found by.** The independent test of the launcher, by a model.

**Cause.** The launcher closed a rank's pipe after any failed write, as it does when its own reader has left.

**Why the checks missed it.** The tests of a full disk asked only for the status 1.

**Fix.** It does so only when the reader has left. After other errors it drops that text and goes on, and the status is 1 as before.

**Cost.** Under a policy other than `stop`, a rank that prints for ever to a full disk now runs for ever.

**Test.** The case of this name.
