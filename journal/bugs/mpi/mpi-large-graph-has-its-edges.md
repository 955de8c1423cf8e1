# A large graph has the same edges as a small one would

**How it showed.** No bug has. [The fix for a graph's links](mpi-window-links-every-two-machines.md) added a second way to hand out edges, and its case counts only links.

**Found by.** The author of that fix, a model.

**Test.** The case of this name, on both transports. It also holds without that fix.
