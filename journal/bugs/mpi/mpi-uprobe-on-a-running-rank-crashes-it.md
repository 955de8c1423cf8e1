# A uprobe on a running rank spoiled its calls

**How it showed.** A uprobe was set after `MPI_Init` on a function whose entry had become a jump. The call was not counted, or the kernel went on in the midst of that jump.

**Found by.** The work on [uprobes that are there from the start](mpi-uprobe-in-waitany-crashes-the-rank.md), by a model.

**Cause.** The jump replaced the first instruction, which the kernel takes from the library's file.

**Fix.** The same, and so it doesn't depend on a breakpoint being there. The jumps to the collectives' wrappers keep that instruction too.

**Cost.** As there.

**Test.** The case of this name.
