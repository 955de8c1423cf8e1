# A large MPI world outlives a killed rank

This is no bug. Orrery changes its ways above 64 machines and above 128 ranks, and few tests went there.

**Test.** The case of this name, with 132 processes on 66 machines. It judges results and hangs, and no deadline.
