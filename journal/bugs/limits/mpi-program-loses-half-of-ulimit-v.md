# An MPI program lost half of `ulimit -v`

**How it showed.** Under a limit of 8 GB, `MPI_Init` took 4.2 GB, and an array of 5 GB was refused.

**Found by.** A model that tried the product on the set-ups of ordinary clusters.

**Cause.** The allocator's arena was mapped whole at the join, since the agent is told its address then.

**Fix.** Under such a limit the arena only chooses its addresses, at a quarter of the height at which the kernel maps things, and maps each part as it is first handed out. Should something else lie there by then, that allocation fails and nothing is overwritten. A smaller arena for MPI alone would have left native programs with the same fault.

**Cost.** Address space that the allocator has once used stays taken. Without a limit nothing has changed.

**Test.** The case.
