# Joins hang under srun when a task ends before its own

**How it showed.** One task of `srun --mpi=pmix` exited before it had called `Job::join`. The other's join had not returned 10 s later.

**Found by.** The developer, while fixing a related bug.

**Cause.** The ranks meet in a PMIx fence, which waits for every task. Slurm lets a step run on when a task fails, and its PMIx server knows nothing of a task
that never connected. No agent exists yet, and on that task's node no code of Orrery's may ever have run.

**Fix.** None where the node has no other task, [which would notice](join-hangs-under-srun-when-a-neighbour-ends-first.md). A waiting rank was made to listen for every PMIx event, and to ask for the step's table of processes. Under Slurm 22.05 no event came, and the query
failed. So a task that has died can't be told from one that is still reading its input, and a timeout of 5 s would fail healthy jobs. `srun --kill-on-bad-exit` ends the step,
unless the task exits with 0.
Slurm's own tools don't tell either. The controller still lists the step as running on both nodes, and `sstat` shows no process. The node's `slurmstepd` is gone, so it has no such step, just as
a node that has yet to start it. Only `srun` knows, and a task can't ask it.

Probing the silent node was tried too, in a PMIx client that asks for one of its rank's keys beside the fence. Slurm then has to send to that node's `slurmstepd`. It logs that this has failed, but never tells the client.

| The other node's task | The probe | The fence |
|---|---|---|
| Has ended, be it rank 0 or rank 1 | No answer | Slurm's own timeout, after 301 s |
| Waits 15 s for its node's prolog | Success after 15.5 s | The same |
| Computes for 100 s first | Success after 100 s | The same |

So all three look alike until the task joins, and the wait ends only with Slurm's limit on a fence.

**Cost.** None.

**Test.** `tests/cases/launch/join-hangs-under-srun-when-a-task-ends-first`, which is expected to fail.
