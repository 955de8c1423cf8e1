# A node's clean-up turned a leaver into a loss

**How it showed.** Under Slurm with control groups, 13 of 16 nodes ended well together, and a wildcard of a rank that went on failed with "its machine cannot be reached".

**Found by.** A model that tried the product on the set-ups of ordinary clusters.

**Cause.** A leave waited for the neighbours, which tell the rest of the job. Slurm killed their agents too, within 40 ms.

**Fix.** An agent that has no launcher tells every machine itself when its last endpoint leaves, 128 in a tick. That leave waits for the answers of those that still have ranks, for at most a lease. An agent with a launcher lives until the job ends, and needs none of this.

**Cost.** Under `srun` and `mpirun`, a native job's machine sends a datagram to each other machine as it ends. By arithmetic that takes 0.15 s at 500 machines.

**Test.** The case, and `CleanUp.*`.
