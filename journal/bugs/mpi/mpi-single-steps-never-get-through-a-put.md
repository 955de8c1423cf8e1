# Single steps never get through a put

**How it showed.** A rank set the processor's trap flag, as a debugger does for a software watchpoint, and made a put into a neighbour's allocated window. It had not returned after two million steps.

**Found by.** A review of the windows, by a model.

**Cause.** The store is in a [restartable sequence](../../windows-in-shared-memory.md), and each trap sends the thread back to its start.

**Fix.** A sequence gives up after 15 tries, and the access goes on as records. A put is sent whole. An accumulate knows how many cells it has swapped, so only the rest is sent, and each element still changes once.
A target swaps its own cells outside any sequence, as nobody shuts it out of its own memory.
Storing outside the sequence at the origin would let a lost rank store late. A look at the trap flag before the access would miss steps that begin within it.

**Cost.** Three instructions for each sequence. The time was not measured.

**Test.** The case of this name, and `mpi-single-steps-begin-amid-an-accumulate`.
