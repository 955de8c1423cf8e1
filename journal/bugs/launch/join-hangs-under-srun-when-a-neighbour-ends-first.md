# Joins hung under srun when a neighbour ended before its own

**How it showed.** One of a node's two tasks exited before it had called `Job::join`. The joins of the other three had not returned 20 s later.

**Found by.** The developer, while fixing a related bug.

**Cause.** The ranks meet in a PMIx fence, and Slurm tells its PMIx server nothing of a task that never connected.

**Fix.** A node's `slurmstepd` forks all its tasks before it lets any run. So a rank that waits in the fence counts that process's children, and if one is missing for 2 s, it says so and has Slurm end the step.
An error for its own join alone was tried first, and left the other nodes waiting. [A node with no task left](join-hangs-under-srun-when-a-task-ends-first.md) is not covered.

**Cost.** A waiting rank reads a few files of `/proc` four times a second. The step's processes are killed, as with `--kill-on-bad-exit`, and may get no error first.

**Test.** The case of this name.
