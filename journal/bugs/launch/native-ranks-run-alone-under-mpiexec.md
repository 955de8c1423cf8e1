# Native ranks each ran alone under MPICH's mpiexec

**How it showed.** Under `mpiexec.mpich -n 2`, each process was rank 0 of a job of one, computed an answer of its own, and ended with 0.

**Found by.** A tester of the operator's tools.

**Cause.** That launcher speaks PMI, whose variables the library didn't know. So it took each process for one started by hand.

**Fix.** The join fails if `PMI_SIZE` is more than 1, or if there is only a `PMI_PORT`. The error names the launchers that work.

**Cost.** To run independent jobs of one rank under that launcher, unset those variables.

**Test.** `Placement.UnderMpichsLauncherOnlyALoneRankJoins`.
