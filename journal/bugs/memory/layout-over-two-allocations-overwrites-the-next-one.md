# A layout over two allocations held only the lower

**How it showed.** A request whose layout has blocks in several Allocations, as for particles with one array for each field, keeps only the lowest from being handed out again. Any other that is freed while the request is unfinished goes to the next `Allocation::create`. A receive then overwrites the new owner's data, and succeeds.

**Found by.** The independent check of the core's promises, by a model.

**Cause.** A hold looked up the first address of its buffer, and a request had room for one.

**Why the checks missed it.** Every layout in the tests lay within one array.

**Fix.** `HeldAllocations` holds each allocation in which a block lies, for requests, tasks and regions alike. A buffer within one allocation takes the old, short way.
Holding all that lie between the first block and the last was rejected, since a layout of absolute addresses can span the whole arena.

**Cost.** A walk over the blocks, for a layout that meets the arena and is not within one allocation. Not measured.

**Test.** The case of this name, and `EveryRequestOverSeveralAllocations.KeepsJustThoseWithABlock`.
