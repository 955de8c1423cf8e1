# A job failed under a limit though it ran under a smaller one

**How it showed.** Twelve ranks ran under `ulimit -v` of 59 MB. Under 85, 99 and 110 MB, all of 30 runs failed: ranks were refused, or the agent aborted on `std::bad_alloc`.

**Found by.** The developer, while fixing [the doctor](../tools/doctor-passes-a-job-near-its-limits.md).

**Cause.** The agent gave half of its address space to the first rank's arena, whenever that half was still free. And the C library reserves 64 MB for a thread's heap wherever that happens to fit.

**Fix.** Arenas leave the agent at least 256 MB. Under a limit of less than 4 GB, the threads of an agent or a launcher share one heap. An agent that does run out says so, names the limits, and exits with 2.

**Cost.** Under a limit of less than 512 MB, transfers from the allocator cost what those from ordinary memory do. That was not measured.

**Test.** The case of this name.
