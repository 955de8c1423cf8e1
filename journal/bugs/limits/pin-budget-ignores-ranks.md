# The budget for pins ignored the number of ranks

**How it showed.** Of 128 ranks on a machine, 64 could not expose 32 MB.

**Found by.** A model that tried the product on the set-ups of ordinary clusters.

**Cause.** The default was 2 GB for any machine.

**Fix.** Unless the budget is set, an agent takes 256 MB for each rank of its table, at least 2 GB, and beyond that at most half of the memory that its control groups allow.

**Cost.** An MPI job under another launcher has no ranks in its agents' tables, and keeps 2 GB.

**Test.** The case.
