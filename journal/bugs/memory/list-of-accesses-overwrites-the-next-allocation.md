# A list of accesses overwrote the next owner of its allocation

**How it showed.** A list of accesses does not keep its Allocations from being handed out again. One that is freed while the list's request is unfinished goes to the next `Allocation::create` at once. The list's reads then overwrite the new owner's data, and its writes put the new owner's bytes into the peer's region. The request succeeds. `read_strided` with a layout in the peer's region needs only two blocks for that, and `read_many` and `write_many` need over 4,096 items.

**Found by.** The independent test of transfers between machines, by a model.

**Cause.** Only the accesses in flight held their allocations, and the check that leads a remote layout has no buffer.

**Why the checks missed it.** Allocations were freed early only under single requests.

**Fix.** As for [collectives](../collectives/collective-overwrites-the-next-allocation.md). A list now keeps its items, and no longer a function that gives the next one, so it can name them all at the start.

**Cost.** One more pass over the items. Not measured.

**Test.** The case of this name, and `EveryRequest.KeepsItsFreedAllocationFromTheNextOwner`.
