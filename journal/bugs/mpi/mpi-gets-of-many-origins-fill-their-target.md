# MPI gets from many origins fill their target's memory

**How it showed.** Many ranks each get a few MB with a vector type from one rank, through a port of 1 Gbit/s. The target copies out the answers as fast as the requests come, some 6 MB for each origin, and no budget bounds that. Among 4,000 ranks it would be over 20 GB.

**Found by.** The independent test of stress and long jobs, by a model.

**Cause.** Once the budget for buffer-only sends was full, each parcel of answers kept its own bytes. Only each origin limited what it had asked for.

**Fix.** While 16 MB of parcels wait to leave, the target keeps a get's request instead of its answer, and that origin's later records behind it. An origin for which nothing waits is served up to 48 MB, so that silent ones don't hold it up. The target of 100 origins grows by 123 MB, where it took 621 to 646.
Past 32 MB of records that are kept, an origin's are carried out anyway, since long puts behind a get would take more room than its answer. So origins that send both [hold back](mpi-puts-behind-gets-fill-their-target.md).

**Cost.** A comparison for each record. The time was not measured.

**Test.** The case of this name.
