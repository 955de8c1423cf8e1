# Ranks ran alone under MPICH's launcher in a step

**How it showed.** Inside a Slurm step of one task with PMIx, as an interactive shell may be, MPICH's `mpiexec` started three native ranks. Each joined a job of one rank, and the status was 0.

**Found by.** A tester of the operator's tools.

**Cause.** They inherited the step's PMIx, which is tried before [the check for PMI](native-ranks-run-alone-under-mpiexec.md).

**Fix.** That check is also made when PMIx tells of a job of one rank.

**Cost.** None.

**Test.** `tests/cases/ranks-run-alone-under-mpiexec-in-a-step`.
