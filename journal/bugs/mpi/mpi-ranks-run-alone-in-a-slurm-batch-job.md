# MPI ranks ran alone in a Slurm batch job

**How it showed.** `orrery run` started an MPI program from an sbatch script or under salloc. Every rank was rank 0 of a world of 1, reductions gave each its own value, and the status was 0.

**Found by.** A tester of the operator's tools.

**Cause.** Open MPI's `schizo` components guess from the environment who has started a process. The launcher shut out only `orte`. The one for Slurm found an allocation but no step, and overwrote the launcher's `ess=pmi` with `singleton`.

**Fix.** The launcher names the one component that guesses nothing, `ompi`. That shuts out those for Slurm, Flux and JSM, and any that a site has added. The right sums were also seen with the variables of Flux, JSM, ALPS, PBS, LSF and Grid Engine, and with `orrery run` under both `mpirun`s and under `srun --mpi=pmix`.

**Cost.** None.

**Test.** `tests/cases/mpi-ranks-run-alone-in-a-slurm-batch-job`.
