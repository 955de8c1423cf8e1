# The library threw when memory was short

**How it showed.** An allreduce of 256 MB under a limit on address space ended a C program with `std::bad_alloc`.

**Found by.** The audit of 99c9612.

**Cause.** No call caught it: not collectives, groups, the table of requests, the allocator's lists or the handles of the C interface.

**Fix.** Such a call fails with `system`, and changes nothing. A collective that does has failed like any other, since its caller may never try again and the rest would wait. What can't be refused has its memory
beforehand: giving things back, leaving, and the events.

**Cost.** 480 B of address space for each rank of the job and for 256 further peers, untouched until the heap is empty. Events about more peers than that can still throw then.

**Test.** The case, and `short_of_memory`, which fails each allocation of each call in turn.
