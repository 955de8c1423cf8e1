# Single steps never get through a put

**How it shows.** A rank set the processor's trap flag, as a debugger does for a software watchpoint, and made a put into a neighbour's allocated window. It had not returned after two million steps.

**Found by.** A review of the windows, by a model.

**Cause.** The store is in a [restartable sequence](../../windows-in-shared-memory.md), and each trap sends the thread back to its start.

**Why it is open.** No fix was built. Storing outside the sequence would let a lost rank store late. Giving up after many restarts would leave an accumulate half made, which can't be sent again as a record.
Without restartable sequences (`GLIBC_TUNABLES=glibc.pthread.rseq=0`) every access is a record, and the case holds.

**Test.** The case of this name, which is expected to fail.
