# List of accesses overwrites the next allocation

**How it showed.** A list of accesses does not keep its Allocations from being handed out again. One that is freed while the list's request is unfinished goes to the next `Allocation::create` at once. The list's reads then overwrite the new owner's data, and its writes put the new owner's bytes into the peer's region. The request succeeds. `read_strided` with a layout in the peer's region needs only two blocks for that, and `read_many` and `write_many` need over 4,096 items.

**Found by.** The independent test of transfers between machines, by a model.

**Likely cause.** Only Session::submit takes a hold (AllocationHolds::begin), so only the accesses that AccessList::post_next has posted have one (src/rank/layout/access_list.cpp). The list's own request, from Session::start, holds nothing. The check that leads a remote layout is empty, and so has no hold either.

**Fix.** None has been tried. The finder's idea: Let access_many and access_blocks (src/rank/api/layout.cpp) hold the allocation of every item until the list is released. A list over a single allocation has the same gap whenever all its accesses in flight have ended. `write_strided` shares the code, and collectives have the same mistake.

**Test.** The case of this name, which is marked as open.
