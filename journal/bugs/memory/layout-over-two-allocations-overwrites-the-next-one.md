# Layout over two allocations overwrites the next one

**How it showed.** A request whose layout has blocks in several Allocations, as for particles with one array for each field, keeps only the lowest from being handed out again. Any other that is freed while the request is unfinished goes to the next `Allocation::create`. A receive then overwrites the new owner's data, and succeeds.

**Found by.** The independent check of the core's promises, by a model.

**Likely cause.** src/rank/session/session_commands.cpp: `Session::hold_packed` passes the layout's hull to `AllocationHolds::begin` (src/rank/memory/allocation_holds.hpp). That looks up the first address alone, and has room for one entry a request. By the code, a layout whose lowest block is in ordinary memory holds nothing. This is a single request, so a fix for `list-of-accesses-overwrites-the-next-allocation` need not mend it.

**Fix.** None has been tried. The finder's idea: Hold every Allocation that the hull meets.

**Test.** The case of this name, which is marked as open.
